# A pushed row fired its trigger nowhere

An independent tester pushed a row to a database with a full-text table. The search never found it.

**Cause.** The copy ignores triggers that were made after a virtual table, and the server trusted it to have fired them.

**Fix.** The server [fires them](../../decisions/clients/pushes.md#triggers) if the push has no possible effect, and refuses a push that has only some.

**Cost.** Each such change prepares statements afresh.

**Test.** `triggers_fire_on_the_server_if_a_push_has_none_of_their_effects`.
