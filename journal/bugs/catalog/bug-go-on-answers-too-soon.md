# `nodes go-on` reported success while a database still waited

Two scenes of `lost_zones` began to fail after unrelated changes had shifted their timing. The command gave 200, where a database still had to wait for its silent log nodes. The database did wait, so nothing was lost.

**Cause.** The command returned once the new leader had heard from each log node. But a row counts as waiting only when its compute is known to be gone, and that compute's first heartbeat came a few milliseconds later.

**Fix.** The command also waits until the leader has heard from each compute, or has found it dead.

A second reader found that this only narrows the window. After 4 s the command still answers from the list as it is, and it doesn't wait for a gone compute's rows to be reviewed. An early 200 loses nothing, and `nodes list` then names the wait.

**Tests.** `log_nodes_of_two_zones_are_not_given_up_together` and `nor_is_that_zone_given_up_beside_an_anchor_that_came_back_empty`, unchanged.

## The rest of the window

The list now marks a compute whose rows the leader has yet to review. The command succeeds only on a list with no such compute, and none that is unjudged, however long that takes. After 30 s it gives `OUTCOME_UNKNOWN`. A tester couldn't show the early 200 in twelve trials, so this has no test that fails without it.
