# A repeat of a failed `COMMIT` never learned its outcome

An independent tester found it. A `COMMIT` broke a deferred key, and its answer was lost. Every repeat got `OUTCOME_UNKNOWN`, while the transaction kept the lock.

**Cause.** The stream still waited for the next baton, and only a `COMMIT` that had succeeded made a repeat drop it.

**Fix.** A repeat shows that the client never got that baton, so it drops the stream whatever the first request did. The usual look at the stream's commits then gives the answer. The `COMMIT` of an aborted transaction gets `TRANSACTION_ABORTED` even if its stream has lost temporary objects.

**Test.** `lone_commits::a_repeat_of_a_commit_that_failed_learns_that_nothing_was_stored`.
