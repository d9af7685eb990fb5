# A committed transaction was called aborted after a move

A later independent test of the clients found it. A `COMMIT`'s answer was lost and the database moved. A read, and then the repeated `COMMIT`, got
`TRANSACTION_ABORTED`.

**Cause.** The read was let through, and its answer's baton had lost the doubt.

**Fix.** The baton keeps the doubt until a `ROLLBACK`. Giving every statement `OUTCOME_UNKNOWN` was tried, but then each reader that a fail-over cuts
off gets it. So the baton says whether the transaction has written. A reader gets `TRANSACTION_ABORTED`, with a message that allows for a lost request
that both wrote and committed, and its `COMMIT` gets `OUTCOME_UNKNOWN`.

**Cost.** A writing transaction that is lost in a move gets `OUTCOME_UNKNOWN` if others had committed since its last answer, as is usual for a
concurrent one.

**Test.** `failed_requests::repeats::no_statement_is_told_that_a_committed_transaction_was_aborted`.
