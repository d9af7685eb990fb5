# A committed transaction was called aborted after a move

A later independent test of the clients found it. A `COMMIT`'s answer was lost and the database moved. A read, and then the repeated `COMMIT`, got
`TRANSACTION_ABORTED`.

**Cause.** The read was let through, and its answer's baton had lost the doubt.

**Fix.** The baton keeps the doubt until a `ROLLBACK`, and every statement gets `OUTCOME_UNKNOWN` meanwhile. The first fix spared a transaction that had
only read, so that readers that a fail-over cuts off would still get `TRANSACTION_ABORTED`. That was a guess: one lost request can both write and commit,
and its client would then run the transaction twice. The exception is gone.

**Cost.** A transaction that is lost in a move gets `OUTCOME_UNKNOWN` if others had committed since its last answer, as is usual on a busy database. Its
message says that it was rolled back unless a `COMMIT` had been sent. Replicas and read-only tokens still get `TRANSACTION_ABORTED`.

**Test.** `failed_requests::repeats::no_statement_is_told_that_a_committed_transaction_was_aborted`.
