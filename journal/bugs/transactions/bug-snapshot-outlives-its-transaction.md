# A snapshot outlived its transaction

An independent test of the SQL engine found it. After `OR ROLLBACK` ended a transaction that had written to an R-Tree, the next statement of
the request missed an acknowledged commit.

**Cause.** The R-Tree's open blob makes SQLite keep its read lock through such a rollback, and the engine kept the snapshot as long as the
lock.

**Fix.** If SQLite holds a lock outside a transaction, the engine runs a reading statement, whose end releases it. If that fails, so does
the next statement.

**Cost.** Nothing that matters.

**Test.** `snapshots::a_rollback_by_a_constraint_gives_up_the_snapshot`, in the engine's tests.
