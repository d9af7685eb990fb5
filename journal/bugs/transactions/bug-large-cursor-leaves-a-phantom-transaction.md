# A large cursor left a transaction that never was

An independent test of the command line and outside reports found it. After a large `UPDATE ... RETURNING`, or a query that began with a comment, and
a suspend, the stream got `TRANSACTION_ABORTED`.

**Cause.** The early baton guessed from first words that a transaction might be open.

**Fix.** The guess is gone, and the baton [states what is so](bug-large-cursor-forgets-its-temporary-table.md).

**Test.** `failed_requests::cursors::a_large_cursors_baton_describes_the_stream_after_its_batch`.
