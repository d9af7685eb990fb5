# SQLAlchemy's pool keeps an aborted stream (open)

An independent test of the fixes to streams found it. After `Connection.commit()` has failed, the pool's next user gets `TRANSACTION_ABORTED` once.
No data is harmed, and `engine.begin()` and a `Session` are not affected.

**Cause.** SQLAlchemy takes a failed commit for the transaction's end, so it sends no `ROLLBACK` and skips the pool's reset. The stream stays aborted,
which is what keeps the driver from [committing half a transaction](../clients/bug-python-commits-half-after-a-failed-commit.md).

**Why no server can mend it.** SQLAlchemy's pool was [recorded](../../decisions/clients/twin-programs.md#sqlalchemys-pool), and then a program on the same driver that mends its deferred key after the failed commit.
Both sent the same requests, headers included. Nor can an error make the pool drop the connection: the driver raises only `ValueError`, which
SQLAlchemy never takes for a disconnection. That leaves three answers to both.

- In autocommit, that user's writes would commit one by one, since the driver believes that it has sent `BEGIN`.
- With a new transaction begun for it, a program that mends its deferred key and commits again would be told of success, with its earlier writes lost.
- Letting only queries run would hide that program's own writes from it, and the next user's writes would still fail.

Each trades one clear error for a wrong answer.

**Test.** `clients::failures::defects::sqlalchemys_pool_works_after_a_failed_commit` is expected to fail.
