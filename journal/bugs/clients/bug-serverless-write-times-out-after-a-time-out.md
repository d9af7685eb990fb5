# The serverless client's write timed out after an earlier time-out

An independent test of [an earlier fix](bug-serverless-straggler-commits-after-a-network-error.md) found it, and that fix had caused it. With a `defaultQueryTimeout` of 1.5 s, a query of a transaction
timed out and the program rolled back. Its next write failed with `TIMEOUT`, even 3 s later. Nothing was lost.

**Cause.** Every stream that started under a mark counted as opened for one transaction, so its next write waited 2 s for a `close`.

**Fix.** The mark says whether the lost stream was opened for one transaction, and the new stream takes that over.
Skipping the wait after an old `ROLLBACK` was considered, and not tried: a stall ages a real straggler too, and a prompt write would still have timed out.

**Test.** `failed_requests::stragglers::a_write_goes_ahead_after_a_lost_transaction_that_had_no_stream_of_its_own`.
