# Large values skipped the teams' turns

Found by an independent test of teams and limits. Beside 128 long queries that had each once made a value of 1 MiB, another team's
query took 16 times as long.

**Cause.** Such a statement runs each slice on a thread of its own, and the kernel shares cores by thread. Seats were by database.

**Fix.** A heavy slice also takes one of its team's seats, of which there are `--threads`. Any statement that has kept its thread
for 40 ms counts as heavy from then on.

**Cost.** A team's heavy statements wait for each other.

**Test.** `isolation::compute_shares::a_teams_heavy_statements_do_not_get_a_thread_each`.
