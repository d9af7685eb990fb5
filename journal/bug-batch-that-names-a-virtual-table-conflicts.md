# A deferred batch can still conflict

Open. Found by an independent test of the fixes to the SQL engine.

**How it shows.** A deferred batch that reads and then writes gets `SQLITE_BUSY_SNAPSHOT` when another stream commits meanwhile. Its first write is DDL with `IF [NOT] EXISTS` that names a full-text table, or involves temporary objects. Nothing commits.

**Cause.** From reading `engine/src/session/foresight.rs`, which guesses whether a batch will write. Its `EXPLAIN` connects a virtual table, which probably binds the snapshot before the lock is taken. It also drops the qualifier `main.`, and overlooks a new temporary table's trigger.

**What was tried.** Nothing yet. [Every such batch](bug-deferred-batches-conflict.md) used to conflict.

**Test.** `known-issues/batch_that_names_a_virtual_table_conflicts.py` is expected to fail.
