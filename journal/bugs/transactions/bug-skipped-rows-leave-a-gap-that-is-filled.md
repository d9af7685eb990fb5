# Skipped rows left a gap of rowids that was filled

An independent tester found it. One writer's concurrent transaction upserted 50 rows that existed and one that was new, which got the rowid 52. That row was polled and deleted. The poller then missed all of the next 40 rows, where in SQLite it misses one.

**Cause.** Every row of the statement takes a rowid, and [a gap was noted](../open/bug-poller-misses-rows-below-a-deleted-gap.md) only if that didn't follow the one taken before.

**Fix.** A gap is noted when a row is stored, by SQLite's update hook, if its reserved rowid doesn't follow the highest that is stored.

**What was rejected.** Giving a skipped row's rowid to the next would leave no gap. But with a trigger or `RETURNING`, SQLite works out all the rowids before it stores any row.

**Cost.** An insert that reserves rowids makes a call and a digest of the table's name for each row. This wasn't timed.

**Test.** `claims::nor_into_one_that_skipped_rows_have_left`.
