# Drained log nodes take a creation along

An independent tester found it, and 7bae59b3 has it too. While the store refused uploads, a new database's row was noted on three log nodes. All three were drained and given new disks, and the catalog's disks were then lost. The rebuild gave the database back as `recovered-ID`, without its team or settings, and said so.

**Cause.** A drain [hands on](../0.3.0/bug-drained-log-disks-take-the-notes-of-uploads-along.md) the notes of decisions and uploads, but not those of creations or calls.

**Not chosen.** `lasting` in `handing_on.rs` could include them. They have a room of their own that can fill, and a second copy of a note isn't merged, so that needs more than one line.

**Fix.** A drain [ends only once the backup has them](../../decisions/catalog/log-nodes-change-through-the-backup.md).

**Test.** The scene `arrivals::a_drain_ends_only_once_the_backup_has_the_creations_that_its_node_keeps`.
