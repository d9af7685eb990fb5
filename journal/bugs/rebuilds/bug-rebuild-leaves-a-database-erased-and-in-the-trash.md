# After a rebuild a database was both erased and in the trash

Found by an independent tester.

**It showed** when a deleted database's window had ended while the backup took no writes. After a rebuild it was listed, but couldn't be undeleted. With a branch it never left the list, and the idle catalog proposed and backed up for ever.

**Cause.** The rebuild took a page server's tombstone, and kept the backup's place in the trash.

**Fix.** It ignores that tombstone, since no object goes until the backup has the erasure. If the backup does have it, the tombstone ends the time in the trash.

**Test.** The state machine's `rows::a_rebuild_leaves_in_the_trash_what_only_a_node_knows_to_be_erased`.
