# A repeated `COMMIT` was refused, though it had committed

An independent test of the core found it. A `COMMIT`'s answer was lost, and its repeat reached no compute. It got `UNAVAILABLE` or `OVERLOADED`, with the advice
to run the transaction again.

**Cause.** Only a compute knows how a transaction ended, and the gateway took every `COMMIT` for a first one.

**Fix.** A request with a `COMMIT` that is refused as a whole gets `OUTCOME_UNKNOWN`. Other statements keep their code, and their advice names the exception.

**Cost.** A first `COMMIT` gets the vaguer code too. Its message says that this request didn't commit.

**Test.** `failed_requests::repeats::a_repeated_commit_that_reaches_no_compute_is_not_called_refused`.
