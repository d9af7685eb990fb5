# A stopped compute could blame a database

Found by an independent test of teams and limits, in reading the [fix for computes that are killed for memory](../quotas/bug-memory-killer-blames-nobody.md).
A compute that was stopped or killed while one database held a third of its memory blamed that database, if the kernel killed any process for
memory before the restart. Twice in an hour set the database aside.

**Cause.** The evidence was the kernel's count of such kills, which is the whole machine's.

**Tried first.** A compute that is told to end removes its note. That left `SIGKILL` and crashes, after which no evidence that a process can read
for itself will do: the kernel's log needs privileges, and a control group's own count starts again with its service.

**Fix.** The count is gone. systemd knows whom the kernel killed, and tells the unit's `ExecStopPost`, which then renames the note. Only a renamed note blames anybody.

**Cost.** Under another supervisor no database is blamed for memory, unless that renames the note too. Nor is one for a kill during a shutdown.

**Test.** `a_compute_that_is_killed_for_another_reason_blames_nobody` and `a_compute_that_is_told_to_end_leaves_no_database_to_blame`, in `isolation::compute_shares`.
