# A lower disk limit stranded a database

Found by an independent test of the log and the catalog.

**How it showed.** The last commit was 40 MB, and the cluster was restarted with a limit of 64 MB. The database gave 503 for good.

**Cause.** The commit point is stored only in later frames, so after a restart the last record counted as undecided. The take-over had to write it a second time, and two copies didn't fit.

**Fix.** A seal's answer now says which records are synced. An unbroken run that two members have synced on their own, unretired disks counts as committed, and the old segment closes after it. `held` still includes queued records, since the node acknowledges those after a seal.

**Cost.** None. Most take-overs now have nothing to fetch.

**Test.** `log_faults::take_overs::a_last_commit_needs_no_room_for_a_second_copy`.
