# A repeated `RELEASE` was refused, though it had committed

An independent tester found it. A commit's answer was lost, and its repeat reached no compute. It got `UNAVAILABLE`, and the client paid twice.

**Cause.** [The earlier fix](../transactions/bug-repeated-commit-is-refused-though-it-committed.md) knew only a bare `COMMIT`.

**Fix.** A request may commit if any of its statements is a `COMMIT` or a `RELEASE`, in a script or in stored SQL too. So may one that can't be read.
Stored texts are looked up in the baton. Counting them all would have given `OUTCOME_UNKNOWN` for every refused statement of `@libsql/client`, which stores each.

**Cost.** A refused `RELEASE` of an inner savepoint gets the vaguer code too.

**Test.** `failed_requests::repeats::a_repeated_commit_that_reaches_no_compute_is_not_called_refused`.
