# The shell's BEGIN took its snapshot early

A tester of the fixes to the command line found it. After `BEGIN;` at the prompt, the first query missed what had been committed meanwhile,
and the next write conflicted.

**Cause.** The shell sends `SELECT 1` behind each statement, and the engine had begun to bind a transaction at any answer.

**Fix.** A query that names no table or view binds nothing, as in SQLite. That serves any client that probes its stream.

**Cost.** None. A test of replicas had used `SELECT 1` to bind a transaction without a read. It now uses a subquery for that, and also checks
that after `SELECT 1` the transaction shows the position that is asked of it.

**Test.** `begin_leaves_the_snapshot_to_the_first_statement`, and `snapshots::a_query_that_names_no_table_settles_no_snapshot` in the engine's tests.
