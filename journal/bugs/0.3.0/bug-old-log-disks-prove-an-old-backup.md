# Log disks that went back with the bucket proved its backup whole

The manual had it as a limit.

**It showed** when the bucket and the log disks were restored together, and the catalog was rebuilt. A revoked token worked again, and nothing was held.

**Cause.** The notes vouched for the backup, and the backup's stamps vouched for the disks that held the notes.

**Fix.** A log node is a witness only if the backup knows its present process. That process has run since before the backup's end, so it has every later note that it took. A note is on two machines, so witnesses on all machines but one prove the backup.

Marks on the other roles' disks were weighed. They would spare some holds, but those disks are lost or restored in the same disasters.

**Left.** A catalog that rebuilds itself still counts restarted log nodes, so that a power cut needs no operator. A member's disk has vouched for the store there. If that went back too, the whole cluster did, and nothing is left that could tell.

**Cost.** If every catalog disk is lost and log nodes on two machines have restarted, the rebuild needs `rebuild accept` although its backup may be whole.

**Test.** The scene `old_buckets::a_revocation_outlives_a_bucket_and_log_disks_that_go_back_together`.
