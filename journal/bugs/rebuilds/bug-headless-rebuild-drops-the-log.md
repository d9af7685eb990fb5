# A rebuild that found a head missing dropped the commits that only the log had

Found by an independent tester.

**It showed** when a database had woken and committed since the backup, and its head was missing or damaged at the rebuild. The operator put the head back, as the manual says. The database then served its old state, and its next write took the missed commits' positions for good.

**Cause.** Without a head, the rebuild kept the row's segments as they were, and never followed the log.

**Fix.** It follows the log from the position that the row records for that head, and reports what doesn't follow on. The report also says which head needs no second rebuild.

**Test.** `catalog_recovery::unreadable_heads::commits_that_only_the_log_has_follow_a_head_that_is_put_back`.
