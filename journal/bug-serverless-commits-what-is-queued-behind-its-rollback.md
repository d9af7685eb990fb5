# The serverless client commits what is queued behind its `ROLLBACK` (open)

An independent test of the fixes to streams found it. A transaction runs `Promise.all` over tasks of several statements. One task breaks a `CHECK`,
the transaction throws, and another task's write commits alone.

**Cause.** The client queues its `ROLLBACK` at the first failure, and marks the transaction as finished only when that is answered. The other task's
next statement is queued behind it, and arrives in autocommit on the same stream.

**Considered, and not built.** Refusing writes on a stream after its `ROLLBACK`. The same client's `transaction()` sends rightful writes there, with
the same baton and URL, so correct programs would fail. The manual lists the use as unsafe.

**Test.** `clients::failures::defects::serverless_commits_no_task_of_a_transaction_that_has_failed` is expected to fail.
