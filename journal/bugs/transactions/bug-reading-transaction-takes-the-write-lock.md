# A transaction that only read took the write lock

A tester of the fixes to the SQL engine found it. One request had `BEGIN`, a slow query, `COMMIT` and an `INSERT`, and other writers waited
for the whole query. A reader also waited for the lock if its transaction went on to `CREATE TABLE temp.x`, or to a write under `query_only`.

**Cause.** The [fix for batches that conflicted](bug-deferred-batches-conflict.md) looked for the last statement of the whole request that
might write, by its kind alone.

**Fix.** It reads on to the transaction's next write, and stops at the `COMMIT`, `ROLLBACK` or `RELEASE` that ends it.
It follows `query_only` and new temporary objects. Where a statement may have nothing to do, as with `IF EXISTS`, its program tells.
That also mended a conflict: a write that read a temporary table of the same batch had been taken for no write.

**Cost.** Those statements are prepared twice. An `INSERT`, `UPDATE` or `DELETE` still counts as a write if it is going to fail, and so does
a change of schema without `IF`.

**Test.** `snapshots::a_transaction_that_writes_nothing_waits_for_no_lock` and `snapshots::a_transaction_that_will_write_waits_before_it_reads`,
in the engine's tests.
