# A push fired triggers twice

An independent tester pushed one sale, and the stock fell twice.

**Cause.** The push holds the trigger's effects, and the server fired it too.

**Fix.** Triggers are off during a push. See [the design](../../decisions/clients/pushes.md).

**Cost.** A trigger that the copy hasn't pulled doesn't fire.

**Test.** `a_push_fires_no_trigger_and_the_next_statement_does`.
