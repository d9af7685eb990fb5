# After a gap, a rebuild took an erased parent for one that had lost its head

Found by an independent tester, as a regression of [an earlier fix](bug-gap-drops-a-headless-branch.md).

**It showed** when a database was uploaded, branched and erased beyond the backup's gap. The report said that it had lost commits and might be a branch. It pinned every older database, so none of them could have its objects erased until it left the trash.

**Cause.** Only a `Purge` showed that a head had been deleted on purpose, and a tombstone has none while a branch uses it.

**Fix.** `Trimmed` shows it too. A late `Erase` doesn't count, since it may have been refused.

That left a backup that ends between the head's deletion and the `Trimmed` or `Purge` that follows it, which a test then showed. So a tombstone's page server now also sends a `Trimmed` that changes nothing,
before it waits for the backup and deletes the first object.

**Cost.** One more command at each visit to a tombstone, and a wait for the piece of the backup that holds it.

**Tests.** `catalog_recovery::unreadable_heads::a_parent_that_was_erased_beyond_a_gap_*`, and `damaged_backups::a_backup_that_ends_as_an_erased_parents_head_goes_*`.
