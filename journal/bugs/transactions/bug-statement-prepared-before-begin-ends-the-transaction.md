# A statement that was prepared before `BEGIN` ended its transaction

An independent test of the real clients found it, in Rust `libsql` and in the npm package that is built on it. The debit was acknowledged and rolled back,
and the credit committed alone.

**Cause.** The client decides whether a statement closes its stream when it prepares it. The server kept such a stream open only if a statement had failed.

**Fix.** A request that arrives in a transaction, ends with `get_autocommit` and `close`, and hasn't ended that transaction now fails, and leaves the stream
aborted. It can't be made to work, since the client drops its baton after any such request that succeeds.

**Cost.** Such a program must prepare its statements inside the transaction, as the error says.

**Test.** `failed_requests::endings::a_statement_that_closes_its_stream_in_the_middle_of_a_transaction_fails`.
