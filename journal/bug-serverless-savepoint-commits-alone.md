# The serverless client's savepoint commits alone (open)

Found by an independent test of the clients' fixes. Behind nginx without `--public-url`, a statement times out with `SAVEPOINT`, a write and `RELEASE` queued behind it.
The write commits alone at once, though the transaction held the write lock. 73f3dc6 has it too.

**Cause.** By reading, the compute hands its suspicion of a lost baton on only to a stream that is in autocommit.

**What was tried.** Nothing yet.

**Test.** `failed_requests::orphans::a_new_streams_savepoint_fails_after_such_a_client_hangs_up` is expected to fail.
