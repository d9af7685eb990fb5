# A batch that optimized could conflict

Found by an independent test of the fixes to batches. `BEGIN; SELECT ...; X; COMMIT` got `SQLITE_BUSY_SNAPSHOT` beside another
writer, if X was a query of `pragma_optimize`, or had FTS4's `optimize()` in a view or in quotes.

**Cause.** These write from inside a query, so SQLite's program for the statement shows no write. The look ahead went by the bare word, and only in a query.

**Fix.** If the look ahead finds no write, it checks whether a statement, a view or a trigger names one of the two. A connection remembers that of its schema.
Only then is each statement prepared, and SQLite's authorizer says whether it uses one. Where SQLite can't say, the lock is taken: behind a
temporary object that is still to come, and for a query of a virtual table where some full-text index has a view for its content.

The first version took a name in a statement for a use, and any `content` in a virtual table for outside content. An independent test of it found reading batches that waited for the lock over a string or a column's name.

Preparing every query ahead would need no such check. But a query that can't be prepared yet, as of a temporary table, would then take the lock in any database, and one that runs out of memory would end its transaction.

**Not a bug.** The report also had `CREATE TEMP TABLE k AS SELECT optimize(g) FROM g`. That gets `SQLITE_BUSY` from stock SQLite with no other writer, since
`optimize()` opens a savepoint, which no writing statement allows. The test has `pragma_optimize` in a write to a temporary table instead.

**Cost.** One scan of `sqlite_schema` for each connection and schema, at its first reading batch. A transaction that begins with a write and goes on to a query takes the lock just before that write, not in it.

**Tests.** The engine's `snapshots::a_batch_never_conflicts_over_a_query_that_writes`, and `a_view_that_writes_makes_only_its_own_readers_wait_for_the_lock` for the other side.
