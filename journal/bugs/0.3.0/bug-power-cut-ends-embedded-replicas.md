# A power cut ended every embedded replica

A stricter check in the fault run gave the lead. After a restart of all log nodes, each database that had been awake answered its embedded replicas with `START_AFRESH`, though no commit was lost.

**Cause.** Such a take-over is blind, and [begins another history](../../decisions/commits/rewinds.md). The list of [stops](../../decisions/clients/stops.md) belonged to the old one.

**Fix.** The command that rewinds hands the list on, if its last stop is at or before the rewind's end. Otherwise a replica may hold a lost commit, and the list ends as before.

**Why that is safe.** No pair of numbers comes to stand for another state.

1. Positions up to a rewind's end name the same states in both histories. Positions never fall along the list, so all its stops do.
2. A change of the list names its history. A stop at a lost position therefore comes before the rewind, and ends the list, or after it, and is refused.
3. A replica may hold a lost commit at a stop that the catalog has forgotten. That count is never given out again, so it gets every page, as it would with no rewind.
4. Generations from before the list are numbered by their history, and are still refused. A rebuild hands nothing on.

**Cost.** A rewind reads one more key, and writes it if the database has had replicas. A replica that hasn't pulled since the upgrade from 0.2.0 must still start afresh.

**Tests.** The scene `replicas_go_on_after_a_power_cut_that_lost_nothing` failed before. `a_take_over_that_loses_a_stops_commits_ends_the_list`, `a_replica_at_a_forgotten_stop_keeps_no_lost_commit` and `the_list_outlasts_a_rewind_only_if_its_last_stop_does` guard the argument.
