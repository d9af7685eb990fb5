# The serverless client's second straggler committed alone (open in part)

An independent test of the real clients found it. In `transactionAsync`, with a time-out of 500 ms, two writes were [queued behind the `ROLLBACK`](bug-serverless-commits-what-is-queued-behind-its-rollback.md).
The compute stalled or the `close` was late, and the second write committed alone.

**Cause.** The `ROLLBACK`'s answer took the mark out of the URL. The first write timed out, so the client dropped its baton, and the second looked like a new client's.

**Fix.** A stream that was opened for one transaction keeps a mark after its `ROLLBACK`. That mark holds only for a request without a baton, which is then an orphan.

That left gateways that don't know their URL, where a late `close` let the second write commit in 20 of 20 tries. Now [the `ROLLBACK` closes the stream](bug-serverless-commits-half-when-its-close-is-late.md),
and neither write is sent: it committed in none of 10. The mark is left for streams that have set a PRAGMA.

**Cost.** A connection that began with the deprecated `transaction()`, or `BEGIN` with a mode, set a PRAGMA there and rolled back, keeps the mark until a write or a `BEGIN` is answered. If it loses a request meanwhile, its writes are refused for 5 s,
or up to a minute if they never pause. With a time-out under 2 s, its first write is such a request.

**Open.** If the transaction has set a PRAGMA and the gateway doesn't know its URL, the second write still commits. [A correct program sends the same](twin-programs.md#serverless-after-a-pragma-and-a-rollback), with no fault and after any delay.

**Test.** `failed_requests::stragglers::a_write_is_refused_if_the_baton_is_lost_behind_the_rollback`. The one whose name adds `and_the_url_is_unknown` is expected to fail.
