# The serverless client timed out after its first rollback

An independent test of the real clients found it. A connection's first transaction rolled back, and its next statement waited 2 s. With a shorter time-out it failed, and then
committed after the program's later writes.

**Cause.** [The wait for a straggler's `close`](bug-serverless-commits-what-is-queued-behind-its-rollback.md) applied after any `BEGIN` and to any request, and went on after the client had gone.

**Fix.** It applies only after a `BEGIN` that is written just as `transactionAsync` writes it. A query doesn't wait, and its baton hands the question on. A request whose client has hung up by the end of
the wait doesn't run.

Counting the wait from the `ROLLBACK` was considered. A client that stalls for 2 s would then commit its straggler.

**Cost.** The next write still waits, once, if the connection's first statement was the deprecated `transaction()`, or `BEGIN` with a mode in capitals, and that transaction [set a PRAGMA](../0.3.0/bug-serverless-commits-half-when-its-close-is-late.md). Until the `close` comes, it looks just like a straggler.

**Test.** `failed_requests::stragglers`.
