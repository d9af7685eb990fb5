# One team took all of a compute's SQL memory

Found by an independent test of teams and limits. After one team left 13 transactions idle, another's insert of 10 MB failed, and
was told that it had passed its own limit.

**Cause.** There was a limit for a database and one for the process, and none for a team.

**Fix.** A team may hold as much as remains free, so at most half. A database with no team is a team of its own.
Memory that is refused for what other databases hold is told as `OVERLOADED`.

**Cost.** A compute that serves one team uses only half of `--sql-memory-mb`.

**Test.** `isolation::compute_shares::a_teams_idle_transactions_leave_memory_for_another_team`.
