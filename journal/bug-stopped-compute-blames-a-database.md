# A stopped compute could blame a database

Found by an independent test of teams and limits, in reading the fix for computes that are killed for memory.

**Cause.** The note of which database held the memory outlived a `SIGTERM`. The kernel counts its kills for the whole machine, so
any other process's before the next start counted as that database's crash.

**Fix.** A compute that is told to end stops watching and removes the note at once.

**Left.** After a `SIGKILL` or a crash the two cases leave the same evidence. The kernel's log has the process's id, but reading it
needs privileges, and a control group's own count starts again with its service. It takes two such coincidences within an hour, each
while the database holds a third of the compute's memory, to set one aside.

**Cost.** A kill for memory during a shutdown blames nobody.

**Test.** `isolation::compute_shares::a_compute_that_is_told_to_end_leaves_no_database_to_blame`.
