# An erasure destroyed a database that had been renamed

**Found by** an independent tester. In 36 of 150 overlaps both calls succeeded, and the renamed database was gone.

**Cause.** `Delete` went by id alone.

**Fix.** [The guard](bug-reset-overwrites-a-renamed-database.md) refuses it.

**Cost.** None beyond the guard's.

**Test.** `passing_names::an_erasure_and_a_rename_never_both_succeed`.
