# A running log node could be retired without `--force`

Found by an independent test of the fixes to the log, links and drains, by reading.

**How it showed.** `nodes retire` took a log node that was running but not healthy, at the very time when it might hold the last copies.

**Cause.** The command's guard went by `healthy`, which a restart already cleared, and which [missing records](bug-found-log-damage-is-not-repaired.md) and a stalled disk now clear too.

**Fix.** It goes by `alive`.

**Cost.** Retiring a node whose disk has hung needs `--force`, or stopping it first.

**Test.** `log_faults::missing_copies::a_log_node_that_runs_is_not_retired_without_force_though_it_is_not_healthy`.
