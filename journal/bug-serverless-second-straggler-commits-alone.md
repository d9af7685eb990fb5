# The serverless client's second straggler committed alone (open in part)

An independent test of the real clients found it. In `transactionAsync`, with a time-out of 500 ms, two writes were [queued behind the `ROLLBACK`](bug-serverless-commits-what-is-queued-behind-its-rollback.md).
The compute stalled or the `close` was late, and the second write committed alone.

**Cause.** The `ROLLBACK`'s answer took the mark out of the URL. The first write timed out, so the client dropped its baton, and the second looked like a new client's.

**Fix.** A stream that was opened for one transaction keeps a mark after its `ROLLBACK`. That mark holds only for a request without a baton, which is then an orphan.

**Cost.** A connection that began with the deprecated `transaction()`, or `BEGIN` with a mode, and rolled that back, keeps the mark until a write or a `BEGIN` is answered. If it loses a request meanwhile, its writes are refused for 5 s.
With a time-out under 2 s, its first write is such a request.

**Open.** A gateway that doesn't know its URL can give no mark, and the second write still commits. Only timing could tell it from a new client's. That wasn't tried: it would refuse other new connections' writes after rollbacks.

**Test.** `failed_requests::stragglers::a_write_is_refused_if_the_baton_is_lost_behind_the_rollback`. The one whose name adds `and_the_url_is_unknown` is expected to fail.
