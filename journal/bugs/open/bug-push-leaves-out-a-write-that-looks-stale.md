# A push leaves out a write that looks like its copy's lag (open)

An independent tester found two programs whose push succeeds, and leaves other rows than an ordinary client's.

| program | result | has the same bytes as |
| --- | --- | --- |
| inserts a message, whose trigger raises `unread` from 0 to 1, and then sets `unread = 0` by an upsert, with no pull between | `unread` stays 1. Release 0.4.0 refused this | a Save of that row which leaves the counter alone |
| deletes a parent whose key has `ON DELETE SET NULL`, and then sets its child's reference to NULL by an `UPDATE` | the child's triggers fire once, and not twice, as in 0.4.0 | the deletion alone, from a copy with its keys on |

**No fix.** A refusal would also stop the program in the last column, which is the commoner one. Setting the counter by `UPDATE` is refused, and says to use an ordinary client.

**Test.** `an_upsert_resets_a_counter_to_the_value_that_the_copy_has` and `an_update_fires_its_trigger_though_an_action_has_set_the_same_value` are expected to fail.
