# An unfinished backup made a rebuild drop new databases

An independent test of clients' records under faults found it.

**It showed** as five databases and their team gone after the catalog rebuilt itself, though the leader's disk had them all.

**Cause.** The first part of a base that was never finished counted as a backup of that index. So the leader's table wasn't saved before it was emptied, and the
rebuild loaded the backup from before.

**Fix.** The leader reads the backup back before it empties its table. Unless that reaches as far as the table, it stores the missing entries or, failing that,
the whole table as a base, and reads again. It deletes nothing. Entries come first because the survivor may hold some that never counted, where the backup has
those that did. Parts of a base no longer count as reaching anything, and a base's blocks must fit together.

**Cost.** An automatic rebuild reads the backup up to three times more.

**Test.** `catalog_recovery::damaged_backups::an_unfinished_base_is_not_taken_for_a_backup_of_the_surviving_table`.
