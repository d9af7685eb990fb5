# The serverless client's second straggler committed alone

An independent test of the real clients found it. In `transactionAsync`, with a time-out of 500 ms, two writes were [queued behind the `ROLLBACK`](../clients/bug-serverless-commits-what-is-queued-behind-its-rollback.md).
The compute stalled or the `close` was late, and the second write committed alone.

**Cause.** The `ROLLBACK`'s answer took the mark out of the URL. The first write timed out, so the client dropped its baton, and the second looked like a new client's.

**Fix.** A stream that was opened for one transaction keeps a mark after its `ROLLBACK`. That mark holds only for a request without a baton, which is then an orphan.

That left gateways that don't know their URL, where a late `close` let the second write commit in 20 of 20 tries. Now [the `ROLLBACK` closes the stream](bug-serverless-commits-half-when-its-close-is-late.md),
and neither write is sent: it committed in none of 10. The mark is left for streams that have set a PRAGMA.

**Cost.** A connection that began with the deprecated `transaction()`, or `BEGIN` with a mode, set a PRAGMA there and rolled back, keeps the mark until a write or a `BEGIN` is answered. If it loses a request meanwhile, its writes are refused for 5 s,
or up to a minute if they never pause. With a time-out under 2 s, its first write is such a request.

That left a transaction that had set a PRAGMA, if the gateway didn't know its URL. [A later rule](../../decisions/clients/half-transactions.md) replaced this fix, and such a gateway now refuses the `BEGIN`.

**Tests.** In `failed_requests::serverless`: `a_stream_that_was_opened_for_a_transaction_writes_nothing_behind_its_rollback` and `a_gateway_that_knows_no_url_takes_only_transactions_that_end_in_their_request`.
