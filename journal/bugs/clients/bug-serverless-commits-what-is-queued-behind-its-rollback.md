# The serverless client committed what was queued behind its `ROLLBACK`

An independent test of the fixes to streams found it. A transaction runs `Promise.all` over tasks of several statements. One task breaks a `CHECK`,
the transaction throws, and another task's write commits alone.

**Cause.** The client queues its `ROLLBACK` at the first failure, and marks the transaction as finished only when that is answered. The other task's
next statement is queued behind it, and arrives in autocommit on the same stream.

**Fix, for `transactionAsync`.** Refusing every write after a `ROLLBACK` would fail correct programs. But this call closes its stream without waiting its
turn, so a straggler and the `close` come under the same baton. If a stream was opened for the transaction, a request that follows its `ROLLBACK` waits up
to 2 s for that `close`, and fails if it comes. A `BEGIN` doesn't wait.

**Cost.** A connection that [began in the same way](bug-serverless-times-out-after-its-first-rollback.md), and that writes after rolling back, waits those 2 s once. A `close` that is lost, or later than
that, let the straggler through, so most such streams are now [closed by their `ROLLBACK`](../0.3.0/bug-serverless-commits-half-when-its-close-is-late.md) instead.

**Open for the deprecated `transaction()`.** It shares its stream, and closes nothing. [Recorded side by side](../../decisions/clients/twin-programs.md#serverless-in-its-deprecated-transaction), it sends the same bytes as a correct program
that catches the error, reads, rolls back and then writes.

**Test.** In `clients::failures::habits`, `serverless_commits_no_task_of_a_transaction_that_has_failed` and
`serverless_writes_on_after_rolling_back_its_connections_first_transaction`.
`clients::failures::defects::serverless_commits_no_task_of_a_failed_transaction_on_a_shared_stream` is expected to fail.
