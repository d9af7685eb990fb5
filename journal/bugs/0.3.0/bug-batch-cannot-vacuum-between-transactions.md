# A batch couldn't vacuum between two transactions

An independent tester found it. `batch(["COMMIT", "VACUUM", "BEGIN"])` of `@libsql/client` had worked, and failed once writes were refused after a `COMMIT` statement.

**Cause.** Every write after that `COMMIT` was taken for the rest of the transaction.

**Fix.** Two kinds of statement can't be meant so, and run: `VACUUM`, which no transaction can hold, and any whose batch has a later `BEGIN`. After a `ROLLBACK` only the first does.

**Cost.** One more pass over such a batch.

**Tests.** The engine's `endings::a_batch_or_a_migration_may_commit_and_work_outside_until_it_begins_again` and `a_transaction_object_that_has_ended_may_vacuum_and_still_not_write`.
