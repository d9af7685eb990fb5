# A restore to a time in the future said "Restored"

**Found by** an independent tester. It changed no row, so a wrong time zone went unnoticed.

**Cause.** The last commit before such a time is the present.

**Fix.** A restore to over 5 s ahead gives `OUTSIDE_HISTORY`, with the cluster's time.

**Cost.** A caller whose clock is further ahead can't restore to its own present.

**Test.** `beginnings::a_restore_to_a_time_that_is_still_to_come_is_refused`.
