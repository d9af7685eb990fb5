# The serverless client committed half when its `close` was late

An independent test of the real clients behind balancers found it, and proposed the fix. One task of a `Promise.all` in `transactionAsync` broke a `CHECK`, and another's write was
[queued behind the `ROLLBACK`](../clients/bug-serverless-commits-what-is-queued-behind-its-rollback.md). The balancer sent the `close` to a paused or dead gateway, and the write committed alone after 2 s,
even with `--public-url`. That happened to 4 of 1,158 transfers behind nginx, and 6 of 611 behind HAProxy.

**Cause.** The write waited 2 s for the `close`, and then ran, since a connection that began with the deprecated `transaction()` sends the same and never closes.

**Fix.** The answer to that `ROLLBACK` has no baton. `transactionAsync` then has nothing to close, and forgets its URL before it sends what is queued, so that fails in the client.
The other kind of connection starts a new stream, and no longer waits. That also ended up to a minute of refusals for one with a time-out under 2 s, which the same test found.
The same faults then split none of 2,175 transfers.

The fix relies on the order of two promises in the client. That held in 1.4.1 as published, and as lowered to ES2016 by esbuild and by TypeScript, but [not under a tracer or a polyfill](bug-serverless-commits-half-under-a-tracer.md).

**Cost.** If a connection's first transaction began in that way and rolls back, `last_insert_rowid()`, `changes()` and `total_changes()` are 0 afterwards, where SQLite would count the undone rows.
Without `--public-url` it is still a new connection, whose writes another's loss can hold back.

That left a transaction that had set a PRAGMA, whose [twin needs its stream](../../decisions/clients/twin-programs.md#serverless-after-a-pragma-and-a-rollback). [A later rule](../../decisions/clients/half-transactions.md) replaced this fix: every such stream stays open, and refuses writes until a `BEGIN`.

**Tests.** `clients::failures::habits::serverless_commits_no_task_of_a_transaction_that_has_failed_though_its_close_is_late`, and `failed_requests::serverless::a_stream_that_was_opened_for_a_transaction_writes_nothing_behind_its_rollback`.
