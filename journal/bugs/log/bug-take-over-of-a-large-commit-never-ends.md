# The take-over of a large commit never ended

Found by an independent test of the log and the catalog.

**How it showed.** After a restart, a database whose last record needed over a second to send gave 503 while its compute sent gigabytes.

**Cause.** The take-over gave up its new segment after a fixed second, and sent everything again behind the copies that were still queued. Its fetch had a fixed limit too.

**Fix.** A record gets a second for each 4 MiB, and [the time doubles](bug-slow-log-disks-never-commit.md). The time for a fetch doubles across seals. A record that is on two disks [isn't sent again at all](bug-lower-log-limit-strands-a-database.md).

**Cost.** Two members that hang during a large commit are left later: 11 s for 40 MB.

**Test.** The scene `slow_logs::a_take_over_fetches_and_commits_a_record_that_takes_seconds_to_send`.
