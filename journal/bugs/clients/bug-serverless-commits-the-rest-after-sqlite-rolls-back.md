# The serverless client committed the rest of a Promise.all alone

A review of the code found it. By the client's source, the statements that it has queued go out after `RAISE(ROLLBACK)`, whatever it has learned.

**Cause.** The stream was in autocommit, as the client had been told.

**Fix.** On version 3 only `execute` and guarded batches keep SQLite's way, which is all that the clients' own suites ask for. Refusing only writes
while reporting autocommit was considered: a program that rolls back only `if (db.inTransaction)` would then never write again.

**Cost.** The serverless client's batches look like the Rust and Python clients' statements, so those must roll back after such an error too.

**Test.** `failed_requests::endings::nothing_commits_alone_after_sqlite_has_rolled_back`, and the real clients in `clients::failures`.
