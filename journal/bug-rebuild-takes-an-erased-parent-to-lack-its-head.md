# After a gap, a rebuild took an erased parent for one that had lost its head

Found by an independent tester, as a regression of [an earlier fix](bug-gap-drops-a-headless-branch.md).

**It showed** when a database was uploaded, branched and erased beyond the backup's gap. The report said that it had lost commits and might be a branch. It pinned every older database, so none of them could have its objects erased until it left the trash.

**Cause.** Only a `Purge` showed that a head had been deleted on purpose, and a tombstone has none while a branch uses it.

**Fix.** `Trimmed` shows it too. A late `Erase` doesn't count, since it may have been refused.

**Not covered.** If the backup ends between the head's deletion and `Trimmed`, the database still counts as unreadable. Erasing it again gives back its pins.

**Test.** `catalog_recovery::unreadable_heads::a_parent_that_was_erased_beyond_a_gap_*`.
