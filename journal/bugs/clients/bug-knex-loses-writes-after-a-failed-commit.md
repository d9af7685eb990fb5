# Knex lost acknowledged writes after a failed COMMIT

An independent test of the real clients found it. After a deferred key had refused a `COMMIT`, 20 inserts were acknowledged, read back, and lost.

**Cause.** SQLite leaves such a transaction open. Knex sends no `ROLLBACK`, so later statements joined it, until it was aborted as idle. More widely,
the engine, the compute and the gateway each decided for themselves what a failure does to a stream.

**Fix.** One table, `Standing` in the `hrana` crate, now rules all three. On versions 1 and 2, whose clients can't ask whether a transaction is open,
any failed `COMMIT` rolls back. Version 3 keeps SQLite's way, since a program that mends the key and commits again would otherwise commit the mend
alone.

**Cost.** A program on version 2 can't mend a key and commit again.

**Test.** `failed_requests::endings::a_failed_commit_ends_the_transaction_of_a_client_that_cannot_ask`, and the real clients in `clients::failures`.
