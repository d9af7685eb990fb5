# `migrate()` committed the rest after a `ROLLBACK`

An independent tester found it. Given a debit, `ROLLBACK` and a credit, `migrate()` of `@libsql/client` failed, and the credit had committed alone.

**Cause.** A stream counted as one of that client's transactions only if its first step was the `BEGIN`. `migrate()` turns foreign keys off first.

**Fix.** That step is skipped, and the stream stays one for a single transaction through it.

**Cost.** A migration that commits by itself, and never begins again, now stops at its next write. It always failed at its end.

**Tests.** The engine's `endings::a_batch_or_a_migration_writes_nothing_once_a_statement_has_ended_it`. The search over streams' states also starts from a migration.
