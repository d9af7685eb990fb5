# A repeated COMMIT was called aborted

An independent test of clients' records under faults found it. A request committed and was then cut off by its token's end. Its `COMMIT`, sent again,
got `TRANSACTION_ABORTED`.

**Cause.** A commit was noted only when its request concluded.

**Fix.** It is noted just before its record is queued. A read-only token, which had been told the same without a look, gets `FORBIDDEN`.

**Test.** `failed_requests::repeats::a_commit_whose_request_was_cut_off_is_not_called_aborted`.
