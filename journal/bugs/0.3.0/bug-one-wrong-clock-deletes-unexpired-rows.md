# One wrong clock deletes unexpired rows

Found by an independent tester. On a compute whose clock was ahead, a sweep of expired sessions deleted 100 of 100 live ones. Every node was healthy.

**Cause.** SQLite got its time from the machine's wall clock, while commits had the cluster's.

**Fix.** The VFS reads `Timestamp::now()`. A compute gets no work until that is set.

**Cost.** None.

**Test.** `sql_has_the_clusters_time_on_a_compute_whose_clock_is_a_day_ahead`, which was 86,400 s off without the fix.
