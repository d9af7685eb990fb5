# A restored branch gave back packs that it used

A fault run with no failing store lost a pack under a live branch, whose commits were then refused with `DAMAGED`. The branch had been vacuumed, and restored to before that. Its parent had been deleted.

**Cause.** To list [what a branch borrows](../../decisions/storage/branch-loans.md), a page server reads only the oldest kept snapshot, and those that follow a restore. It knew a restore by the gap that it left in the log.
Since 16c01f5d a restore ends the epoch before it with a pointer, and so leaves no gap. Once the history before the `VACUUM` had expired, the oldest snapshot borrowed nothing. The branch then gave back all its loans, and the erased parent's packs were deleted.
A restore that had gone up as a pointer during damage left no gap either, in earlier releases too.

**Fix.** A snapshot is also read if the log before it has any pointer.

**Why no test saw it.** The model's test checks loans, but didn't meet this history: the restored packs must be missing from the oldest kept snapshot. The fault run met it in four minutes, with a history window of 5 s.

**Test.** `a_branch_still_borrows_the_packs_that_a_restore_uses_again`.

## The second reading: 0.3.0 still looks for the gap

The fix is sound among page servers of this release. But the pointer was written whatever the cluster's version, and 0.3.0 has the old rule.
On real processes, a cluster of 0.3.0 had its page server upgraded, restored such a branch, and went back. The erased parent's pack was then deleted, and the branch gave `DAMAGED`. With 0.3.0 throughout, the same steps lost nothing.

So until the upgrade is finalized, a restore whose snapshot borrows a pack leaves a gap, as 0.3.0's own restores do. Like theirs, its undo can be refused for damage.
Leaving out every pointer until then would be simpler, but would cost all other databases their sure undo.

**Test.** `such_a_restore_leaves_the_gap_that_0_3_knows_it_by_while_that_may_run`.
