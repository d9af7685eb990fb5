# A refused push hid its guard's error

An independent tester locked a row beside a trigger that derives a column. The push was told to delete its files, though unlocking the row cured it.

**Cause.** Before that refusal, the change ran only with triggers off.

**Fix.** It runs with them on too, and a raised error is the answer. A broken constraint isn't, since an effect may collide with the one that the copy sent.

**Cost.** One more run, in a push that is refused.

**Test.** `a_refusal_has_the_error_of_a_guard_beside_a_trigger_that_writes`, which failed before.
