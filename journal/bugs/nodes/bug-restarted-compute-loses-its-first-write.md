# A restarted compute was given a write, and lost it at once

The tests of rebuilds found it: about one run in six of `catalog_recovery::damaged_backups` got `OUTCOME_UNKNOWN`, "cut off by a fail-over", though no node had failed since the catalog came back.

**Cause.** A new leader places work by its records, which had the compute's old process as alive. The new process took that work. Its first heartbeat, made
while it still waited for the catalog's clock and so "not ready", arrived just afterwards, and the leader counted it as dead. Any restart of computes together
with the catalog could do this, with or without a rebuild.

**First attempt.** The tests waited until every restarted node was healthy. That hid it, and is taken out again.

**Fix.** A compute starts no database until it has sent a heartbeat that says it is ready. The gateway holds the request and asks again. Asking whether the compute is ready
*now* would not do, since a heartbeat is sent again unchanged until a leader answers it. A page server needs no such rule: losing one leaves no request in doubt.

**Cost.** None once the leader has heard of the process, since it places nothing on it before that heartbeat.

**Test.** The scene `hand_overs::computes_that_restart_with_the_catalog_take_no_write_before_they_are_ready`, which got that very answer before the fix.
