# A restored branch gave back packs that it used

A fault run with no failing store lost a pack under a live branch, whose commits were then refused with `DAMAGED`. The branch had been vacuumed, and restored to before that. Its parent had been deleted.

**Cause.** To list [what a branch borrows](../../decisions/storage/branch-loans.md), a page server reads only the oldest kept snapshot, and those that follow a restore. It knew a restore by the gap that it left in the log.
Since 16c01f5d a restore ends the epoch before it with a pointer, and so leaves no gap. Once the history before the `VACUUM` had expired, the oldest snapshot borrowed nothing. The branch then gave back all its loans, and the erased parent's packs were deleted.
A restore that had gone up as a pointer during damage left no gap either, in earlier releases too.

**Fix.** A snapshot is also read if the log before it has any pointer.

**Why no test saw it.** The model's test checks loans, but didn't meet this history: the restored packs must be missing from the oldest kept snapshot. The fault run met it in four minutes, with a history window of 5 s.

**Test.** `a_branch_still_borrows_the_packs_that_a_restore_uses_again`.
