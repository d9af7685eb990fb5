# The serverless client's savepoint committed alone

An independent test of the clients' fixes found it. Behind nginx without `--public-url`, a statement timed out with `SAVEPOINT`, a write and `RELEASE` queued behind it.
The write committed alone at once, though the transaction held the write lock.

**Cause.** The suspicion of a lost baton was one of a stream's standings, so any other replaced it: a savepoint's open transaction, a failed `SAVEPOINT`, a `ROLLBACK`, or a gateway's refusal.

**Fix.** It travels beside the standing, at the end of the baton's session, where earlier batons have nothing. A savepoint's commit is judged by when the savepoint began.

**Cost.** An innocent new connection's `RELEASE` fails as its lone write would.

**Test.** In `failed_requests::orphans`: `a_new_streams_savepoint_fails_after_such_a_client_hangs_up` and `a_savepoint_that_commits_nothing_does_not_end_the_refusals`.
