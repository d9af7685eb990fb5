# A push undid a reset or a restore

An independent tester reset a branch, and a copy's next push put back what it had pushed before.

**Cause.** The marks went with the other rows.

**Fix.** They are carried across. See [the design](../../decisions/clients/pushes.md).

**Cost.** One more commit, for a database that has marks.

**Test.** `a_push_undoes_no_reset` and `a_push_undoes_no_restore_even_if_the_primary_goes_before_it_has_written_the_marks`.
