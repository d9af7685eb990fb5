# A take-over dropped a damaged commit without a word

Found by an independent test of the log and the catalog.

**How it showed.** Ten rows were committed on two nodes. After a power cut one of those had a new disk, and the other a flipped bit in the last record. The row was gone, with no error and no report.

**Cause.** A node only counted the bad frames that it skipped at start, so its answer to a seal looked like that of a node which never had the record.

**Fix.** The scan keeps the header of each bad frame, and the answer lists those positions, or says that some bad frames had no header. If two members may have lost the record after the end that the take-over found, the compute logs an error with the database and the position, and the alert `CommitsMayBeLost` fires. The log node names each such record as it starts, too.

**Cost.** A power cut that tears one record on two nodes gives a report though nothing was lost. So does one lost disk beside a torn frame with no header, for every database that was awake on those two nodes, since that frame could be any one's.

**Test.** `log_faults::take_overs::a_commit_that_two_disks_may_have_lost_is_reported`, and `one_lost_disk_loses_nothing_and_reports_nothing` beside it.

**Why it reports and doesn't refuse.** The commit's bytes are gone either way, since it took two bad disks. And a torn frame can't be told from a damaged one: the log simulator reaches "one empty disk, one torn frame" within the promise of one disk at a time. A refusal would stop that database for good with nothing lost.

Two disks that go back leave no bad frame: see [that bug](../open/bug-two-old-log-disks-lose-commits.md).

The finder's script recognises only version 1 of the log's frames, so it now damages nothing. A copy that takes both versions passes, and shows the fault on a34308e.
