# A batch that optimizes can conflict (open)

Found by an independent test of the fixes to batches. `BEGIN; SELECT ...; X; COMMIT` gets `SQLITE_BUSY_SNAPSHOT` or `SQLITE_BUSY`
beside another writer, if X is a query of `pragma_optimize`, or has FTS4's `optimize()` in a view, in quotes or in a write to a temporary table.

**Cause.** These write from inside a function, so SQLite's program for the statement shows no write. `optimizes` in
`session/foresight/writes.rs` goes by the bare word, and only in a query.

**What was tried.** Nothing yet. The authorizer names every function and table that a statement uses, through views too.

**Test.** `known-issues/batch_that_optimizes_conflicts.py` is expected to fail.
