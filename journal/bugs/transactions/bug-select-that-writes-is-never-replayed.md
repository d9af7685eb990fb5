# A SELECT that writes was never replayed

An independent test of the SQL engine found it. A stale transaction whose first write was `SELECT optimize(docs)` conflicted with a commit
to another table.

**Cause.** The engine went by the statement's first word, and never took the lock for a query.

**Fix.** Any statement that is refused as stale is tried again, unless its cursor has sent rows. That condition is new for a restart too,
which could have sent them twice.

**Cost.** Nothing that matters.

**Test.** `snapshots::a_query_that_writes_is_replayed_like_any_write`, in the engine's tests.
