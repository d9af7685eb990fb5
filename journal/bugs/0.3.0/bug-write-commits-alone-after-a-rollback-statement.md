# A write committed alone after a `ROLLBACK` or `COMMIT` statement

An independent tester found it. In a transaction of `@libsql/client`, a write after `tx.executeMultiple("ROLLBACK")` committed at once. So did one after a `ROLLBACK` that came first, or at the end of `tx.batch`, or after `tx.execute("COMMIT")`.

**Cause.** The client can't ask whether its transaction is open. The guard knew one spelling: a `ROLLBACK` alone in a batch.

**Fix.** The client uses a stream for one transaction, and starts it with one of three texts that want no rows. Such a stream writes only inside a transaction, however the last one ended, until the driver's own `COMMIT` or `ROLLBACK`.
The baton had the flag already. After a `COMMIT` statement, `commit()` gets SQLite's own error, since `TRANSACTION_ABORTED` would be false.

**Cost.** A hand-written client of version 2 that begins just so, and ends in a script or with rows, must use a transaction for its next write. `migrate()` begins with a PRAGMA, and is let be, since migrations do end their transaction on purpose.

**Tests.** The engine's `endings::a_transaction_object_writes_nothing_once_a_statement_has_ended_it`, and the search in the protocol's `tests/streams.rs`.
