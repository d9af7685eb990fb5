# A commit after a read-only token was called aborted

An independent test of the core found it. A transaction began under a read-only token, and one request under a read-write token wrote and committed.
A repeat of its `COMMIT` got `TRANSACTION_ABORTED`.

**Cause.** A baton that had been issued to a read-only token was taken for proof that nothing could have committed.

**Fix.** That is assumed only if the repeat's token is read-only too, and no writer is known to have taken the stream over.

**Cost.** None.

**Test.** `failed_requests::tokens::a_readers_transaction_that_a_writer_has_committed_is_not_called_aborted`.
