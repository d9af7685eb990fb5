# A take-over that lacked its head never ended, and held a place in its team's quota

What this entry leaves open has since been fixed, by [rewinds](../../decisions/commits/rewinds.md).

Found by an independent tester after a rebuild. It needed none, but [following a headless database's log](../rebuilds/bug-headless-rebuild-drops-the-log.md) made it likelier there.

**It showed** when a database had an open segment and no compute, and its head was missing or damaged. With no client it stayed `waking`, its term rose 7 to 10 times a second, and the catalog backed up every second. With a quota of one awake database, its team's others got 429.

**Cause.** A suspend records the page count, which a take-over learned only from the page server, and that can't say without the head. So the compute gave up, and tried again by itself, since the row named it. A row with an owner counts as awake.

**Fix.** If the page server answers `DAMAGED`, the compute reads the count from the log's last record, or from the row's head if no record follows that. The row's own count is stale, and the next wake would trust it.
The database is then like any that has woken beside damage: its reads give `DAMAGED`, and it goes to sleep. Its closed segments stay in the row until they are uploaded.

**Cost.** None for other take-overs.

**Still open.** If no log node gives the last record either, the take-over is tried again, every 25 s. There was no time to try a fix.

**Tests.** `catalog_recovery::headless_take_overs::it_goes_to_sleep_unasked_and_lets_its_teams_others_wake`.
Beside it, `it_goes_to_sleep_if_no_log_node_can_give_its_last_record` is expected to fail.
