# A deferred batch could still conflict

Found by an independent test of the fixes to the SQL engine. A deferred batch that read and then wrote got `SQLITE_BUSY_SNAPSHOT` when another
stream committed meanwhile. Its first write was DDL with `IF [NOT] EXISTS` that named a full-text table, or involved temporary objects.

**Cause.** The [look ahead](bug-deferred-batches-conflict.md) in `engine/src/session/foresight/` had two faults. Its `EXPLAIN` connects a virtual table,
which reads, so the snapshot was settled before the lock was taken. And it guessed "no write" where it couldn't know: it dropped the qualifier `main.`,
overlooked temporary triggers, and judged by a schema that earlier steps were about to change. For the same reason it missed FTS4's `optimize()`, and
a write behind a `COMMIT` that a failure skips.

**Fix.** A look at the schema now keeps its snapshot. If it finds a write, the transaction takes the lock as a late writer does, by a replay, which can't
differ since nothing has been read yet. Doubt counts as a write. After a change to a temporary object, a statement is private only if no temporary trigger
exists or is coming, and the main database has nothing of its name. A `COMMIT` with a condition ends the look only if nothing can run in its place but `ROLLBACK`.

Running the batch again after a conflict would need no guess at all. It was not chosen, since a cursor may have sent rows by then, and an earlier step may have committed.

**Cost.** A batch that makes temporary objects waits for the lock if they have triggers or namesakes, though it may write nothing else. A lock that is taken
after a look at the schema counts in `tidewell_compute_replays_total`.

**Test.** `snapshots::a_batch_never_conflicts_over_a_virtual_table_or_a_temporary_object` and `snapshots::a_batch_never_conflicts_for_a_step_that_a_failure_skips`,
in the engine's tests. Of 9,600 generated batches, each sent while another stream was about to commit, none conflicted, against 10 of 600 before.
