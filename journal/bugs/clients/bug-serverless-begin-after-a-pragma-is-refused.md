# A transaction that began after a PRAGMA was refused

An independent test of [the fix for savepoints](bug-serverless-savepoint-commits-alone.md) found it. Just after a take-over, a new serverless connection sent `PRAGMA foreign_keys = OFF; BEGIN`, and its `COMMIT` failed.

**Cause.** That fix carried a suspicion through any open transaction, and only a request's first statement was looked at for a `BEGIN`.

**Fix.** Its first 32 are. Inside a transaction a `BEGIN` would fail, so a request that has one is no part of a lost one.

**Cost.** None.

**Test.** `failed_requests::orphans::new_streams_commit_nothing_alone_for_a_moment_after_such_a_client_hangs_up`.
