# A rebuild forgot usage of any age

An independent tester found it. In a cluster that only read, a rebuild gave back two million rows of a budget that were 75 s old.

**Cause.** Reports of usage never set off a backup. Nor did the audit entries of refused calls.

**Fix.** Either sets one off once it is 30 s old.

**Cost.** At most one more write to the store each 30 s, and none while every database is idle.

**Test.** The scene `old_usage::usage_and_refused_calls_reach_the_backup_though_nothing_else_changes`.
