# A serverless connection can't write after its first rollback (open)

It is a cost of [the rule against half transactions](../../decisions/clients/half-transactions.md). If a connection starts with the deprecated `transaction()` and rolls that back, its lone writes fail until its next `BEGIN`.

**Cause.** Its stream is taken for one of `transactionAsync`, whose tasks can queue a write behind the `ROLLBACK`.

**Why no server can mend it.** Up to that write, [the two send the same bytes](../../decisions/clients/twin-programs.md#serverless-after-its-first-rollback). Only `transactionAsync` closes its stream afterwards.
Waiting for that close was tried, and [committed half when it was late](../0.3.0/bug-serverless-commits-half-when-its-close-is-late.md).

**Test.** `clients::failures::defects::serverless_writes_on_after_rolling_back_its_connections_first_transaction` is expected to fail.
