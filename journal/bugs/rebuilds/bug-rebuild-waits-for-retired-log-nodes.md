# A rebuild waited for log nodes that had been retired

[An earlier entry](../0.3.0/bug-rebuild-hides-commits-of-removed-log-nodes.md) left this with a guess: that the rosters hadn't heard of the retirement. `nodes retire` already waits for them. Reading the census showed a second cause.

**Cause.** A roster's word of a retirement counted only for a disk that came after the backup. A disk that the backup listed was still awaited.

**Fix.** Such a disk is given up and retired again. It still counts as unread, so the rebuild holds as before.

**Test.** The scene `old_buckets::a_rebuild_does_not_wait_for_log_nodes_of_its_backup_that_were_retired_since`.
