# Half a transaction committed after a failed `RELEASE`

An independent tester found it. A transaction began with `SAVEPOINT`, and its `RELEASE` met a size limit. The stream still said that it was open, so the client went on, and a credit was stored without its debit.

**Cause.** When that commit fails, SQLite undoes every write, but keeps its savepoints and leaves autocommit off. The engine took that flag for proof of a whole transaction.

**Fix.** The engine asks SQLite whether the transaction is writing, before and after a statement that fails. If it was and no longer is, the stream is aborted. That needs no list of errors or statements.
Likewise, a failure that leaves a transaction which its client never began rolls that back.

**Cost.** One more call into SQLite for each statement.

**Test.** The engine's `endings::a_release_that_fails_to_commit_aborts_its_transaction`.
