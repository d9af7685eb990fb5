# A rebuild ignored what lay beyond the backup's gap about a missing head

Found by an independent tester.

**It showed** when a branch's creation was in a sound piece of the backup after a damaged one, and its head was missing. The report didn't mention it, and its parent deleted its packs. A database that lacked only its newest head served an older state, unreported.

**Cause.** A late creation with no objects was taken for a refused or erased one, and late uploads weren't looked at.

**Fix.** The rebuild notes each late `CreateBranch` and `SwapHead`, unless a `Purge` shows that the objects were deleted on purpose. Such a branch gets a row that gives `DAMAGED`, and pins every older database. An uploaded position that nothing reaches is reported as lost.

**Cost.** A branch that was refused or erased in the backup's last seconds can be listed as unreadable, until the operator erases it.

**Tests.** `catalog_recovery::unreadable_heads::*_beyond_a_gap_*`.
