# The catalog dropped a whole table for a damaged backup

An independent test of the operator's tools found it.

**It showed** as a lost team and lost names, or a catalog that wouldn't start, when two disks were lost and one old object of the backup was damaged. The leader
had had everything.

**Cause.** It added one piece to the backup and emptied its table, and only then read the backup.

**Fix.** The leader reads the backup back before it empties its table. Unless that reaches as far as the table, it stores the missing entries or, failing that,
the whole table as a base, and reads again. It deletes nothing. Entries come first because the survivor may hold some that never counted, where the backup has
those that did.

**Cost.** An automatic rebuild reads the backup up to three times more.

**Test.** `catalog_recovery::damaged_backups::a_surviving_table_fills_a_gap_in_the_backup`,
`catalog_recovery::damaged_backups::a_surviving_table_replaces_a_damaged_base`.
