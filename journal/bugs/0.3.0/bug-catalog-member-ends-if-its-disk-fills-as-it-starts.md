# A catalog member ended if its disk filled as it started

The simulator found it, with `--surges copies` and seed 203 near 3843222d. The disk filled 4 ms into the start, and the process ended instead of waiting for room.

**Cause.** The thread that writes Raft's log passed a failure on as text. Once Raft runs, any failed write starts the process again. Before that, as when the restart gate saves a vote, the error's kind decides, and it had none.

**Fix.** That thread answers the failed write, and every later one, with the disk's own error. A reading found two more places that hid it, which no test reaches: Raft's own start, which may cut the log, and the making of an empty state file.

**Cost.** None.

**Test.** The scene `full_disks::a_catalog_member_outlives_a_disk_that_fills_as_it_starts`, which fills the disk at each of the first twelve milliseconds. The seed wasn't run again, since later changes have shifted it.
