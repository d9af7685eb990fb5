# The serverless driver cascades in a migration, and writes past a transaction's end (open)

An independent tester found it. A `REPLACE` deleted children in `compat`'s `migrate()`, and in `transactionAsync` after its connection's `foreign_keys = OFF`. In `compat`'s `transaction()`, a write after a `ROLLBACK` or `COMMIT` statement committed alone.

**Cause.** `migrate()` is a plain batch. A transaction opens a new stream that names no connection. `compat` begins it just as `executeMultiple("BEGIN")` does.

**Why no server can mend it.** [A correct program sends the same bytes](../../decisions/clients/twin-programs.md#shorter-pairs) in each case, and needs the cascade or the write.

**Tests.** In `clients::failures::defects`, these are expected to fail: `serverless_compat_migrates_with_foreign_keys_off`, `a_serverless_transaction_has_its_connections_settings` and `serverless_compat_commits_no_write_of_a_transaction_after_a_rollback_statement`.
