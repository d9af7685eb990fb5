# A second push drops an edit of a trigger's row (open)

An independent tester found it, and 7bae59b3 has it too. A JavaScript copy deleted a task, and its trigger put that in a trash under a random key. It pushed, edited the trash's row, and pushed again. That succeeded and changed nothing.

**Cause.** The client leaves the trigger's insert out, so the server's trigger draws another key. A change that then misses its row is refused only within the same push.

**No fix was tried.** The server would have to remember, until that copy's next pull, which tables its own triggers have filled.

**Test.** `known-issues/second_push_drops_an_edit_of_a_row_that_a_trigger_inserted.py`.
