# A statement under an old baton was told that its committed transaction was aborted

A review of the code found it. Once 256 later transactions had ended, only a `COMMIT` got `OUTCOME_UNKNOWN`.

**Cause.** A compute that had forgotten the outcome let other statements run on an aborted stream.

**Fix.** They all get `OUTCOME_UNKNOWN`.

**Test.** `failed_requests::repeats::no_statement_is_told_that_a_committed_transaction_was_aborted`.
