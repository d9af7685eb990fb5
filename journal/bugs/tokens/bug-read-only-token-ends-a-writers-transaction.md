# A read-only token ended a writer's transaction

An independent test of teams and limits found it. It sent `close` with the baton that it had before a writer took the stream over.

**Cause.** Rank was judged by the baton that was sent.

**Fix.** The held stream remembers that a writer has used it.

**Test.** `failed_requests::tokens::a_readers_earlier_baton_does_not_end_the_transaction_that_a_writer_has_taken_over`.
