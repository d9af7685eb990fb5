# Statements committed alone after SQLite had rolled back

An independent test of the real clients found it. After `OR ROLLBACK`, `RAISE(ROLLBACK)` or a raw `ROLLBACK`, the rest of a transfer committed by
itself under `@libsql/client`, Drizzle and Knex.

**Cause.** The stream was left in autocommit, and version 2 can't ask.

**Fix.** Computes are told the protocol's version, and such a stream is aborted. A raw `ROLLBACK` is known by its shape: a batch of one step that asks
for its rows.

**Cost.** A program must send `ROLLBACK` after such an error, where SQLite needs none.

**Test.** `failed_requests::endings::nothing_commits_alone_after_sqlite_has_rolled_back`, and the real clients in `clients::failures`.
