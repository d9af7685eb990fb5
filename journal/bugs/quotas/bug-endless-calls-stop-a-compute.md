# Endless calls stopped a compute

Found by an independent test of teams and limits. 540 queries of 900 `ltrim` calls each took all 512 spare threads, and another
team's `SELECT 1` then got no answer.

**Cause.** Each statement was stuck in one turn, and got a thread in its place. Seats were by database, so one team could have
them all.

**Fix.** The calls now yield. A long one first takes one of its team's seats for heavy work, so a team has `--threads` of them at
most.

**Cost.** A team's long calls wait for each other.

**Test.** `isolation::compute_shares::a_teams_heavy_statements_do_not_get_a_thread_each`, which has both kinds of statement.
