# The serverless client's straggler committed after a network error

An independent test of the real clients found it, where the gateway knew its URL. In `transactionAsync`, one task of a `Promise.all` timed out, and another's write committed alone within 200 ms.

**Cause.** That write was [queued behind the `ROLLBACK`](bug-serverless-commits-what-is-queued-behind-its-rollback.md), which took the mark out of the URL. The client had lost its baton, so its new stream
hadn't begun with a `BEGIN`, and the write didn't wait for the `close`.

**Fix.** A stream that starts under a mark counts as opened for one transaction, if the mark says that the lost one was.

**Cost.** At first every mark counted, which [made other connections' writes time out](bug-serverless-write-times-out-after-a-time-out.md).

**Test.** `failed_requests::stragglers::a_write_is_refused_behind_the_rollback_of_a_client_that_has_lost_its_baton`.
