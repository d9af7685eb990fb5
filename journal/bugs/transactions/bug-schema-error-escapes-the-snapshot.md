# An error from the schema did not bind its transaction

An independent test of the SQL engine found it. A transaction was told `no such table`, then saw the commit that made the table, and
committed. No serial order gives both answers.

**Cause.** A transaction kept its snapshot only once SQLite held a read lock. Preparing takes none, so an error, a description or a view of
constants left it free to move on.

**Fix.** Every answer inside a transaction binds it, except those to `BEGIN` and savepoints. A `describe` is now part of the transcript, and
is compared in a replay.

**Cost.** A deferred transaction takes its snapshot at its first statement or `describe`, even `SELECT 1`, so a few more are replayed.

**Test.** `snapshots::an_answer_from_the_schema_alone_binds_its_transaction`, in the engine's tests.
