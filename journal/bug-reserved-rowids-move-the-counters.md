# Reserved rowids moved the counters beside a full-text index

A comparison of generated SQL with stock SQLite found it. After a concurrent transaction, `total_changes()` and sometimes
`last_insert_rowid()` differed from SQLite's in a transaction that had written to a full-text index.

**Cause.** The rewritten `INSERT` calls a function, so SQLite gives it a savepoint. Full-text indexes write out what they hold at each
savepoint, and those writes count.

**Fix.** In a database with such an index, a transaction that holds the lock reserves the rowids that SQLite will choose, and runs the
user's own text. The call remains where it is needed: in a transaction that may be replayed, or when another has reserved those rowids.
There the index's writes are still counted sooner than in SQLite.

**Cost.** If such an `INSERT` names an `AUTOINCREMENT` rowid, even as NULL, a concurrent transaction with a lower reserved rowid conflicts.

**Test.** `counters::reserving_rowids_leaves_the_counts_as_they_would_be`, in the engine's tests.
