# A cancelled BEGIN left its connection failing for ever

An independent test of the real clients found it. After an operator had cancelled a wait for the lock, every statement got `TRANSACTION_ABORTED`.

**Cause.** The stream waited for a `ROLLBACK`, and clients roll back only what has begun.

**Fix.** It is [forfeited](../transactions/bug-batch-commits-half-after-its-begin-times-out.md) instead, which ends with the request.

**Test.** `gateway::activity::nothing_that_was_sent_with_a_cancelled_begin_commits`, which had expected the lasting abort.
