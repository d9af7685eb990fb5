# A repeated request ran again behind its ROLLBACK

An independent test of clients' records under faults found it. `ROLLBACK` and a retry in one request were sent twice, and paid twice.

**Cause.** Any request that began with `ROLLBACK` was let through.

**Fix.** None is, and the gateway answers the `ROLLBACK`. Commits count for the baton's stream even if its connection was gone, and a second copy that
is running already is stopped at its first commit.

**Test.** `failed_requests::repeats::a_retry_behind_a_rollback_runs_once_however_often_it_is_sent`.
