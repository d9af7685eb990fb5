# A push lost a trigger's update of a new row

A developer found it in the clients' requests. An `AFTER INSERT` trigger fills in a column of its own row, such as a slug, and the server's row lacked that.

**Cause.** Both clients send the update ahead of the insert. It passed the check of triggers, and then reached no row.

**Fix.** It runs after its cause, and [the check](../../decisions/clients/pushes.md#triggers) compares the rows that the changes really leave.

**Cost.** One more rehearsal for each change with triggers.

**Test.** `what_a_trigger_does_to_a_new_row_is_kept_though_it_is_sent_first`.
