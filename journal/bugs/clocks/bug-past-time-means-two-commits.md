# A past time meant two commits while a large one waited for the log

An independent test of the core found it.

**It showed** when two log nodes paused for 3 s as a large transaction committed. For a time just after that commit's own, `GET commit?timestamp=` gave the commit before, and a branch lacked the rows. Asked again later, both gave the large one.

**Cause.** A gateway resolves a time up to the primary's newest position. An ordinary record counts for that once it is queued, but a large transaction or a restore counted only once it had committed, though it had its time already.

**Fix.** The primary notes a record's position as it gives it its time, and names the newest only when that record has committed.

**Cost.** Whatever asks the primary for its newest position waits for a large commit that is in the log's queue, as it does for any other.

**Test.** The scene `a_past_time_means_one_commit_though_a_large_one_is_waiting_for_the_log`.
At first it held the commit up by slowing the links from every log node to the compute. On a third of all seeds the leader then replaced the compute, rightly, and the commit got `OUTCOME_UNKNOWN`. It now slows the log's disks instead.
