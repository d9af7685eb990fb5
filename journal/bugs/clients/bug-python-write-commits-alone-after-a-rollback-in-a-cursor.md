# Python's next write committed alone after a rollback in a cursor

An independent test of the real clients found it. After `RAISE(ROLLBACK)` in a statement with `RETURNING`, a debit that was rolled back had committed.

**Cause.** The client never asks about its transaction after a cursor.

**Fix.** The stream is aborted, unless the batch has a step under `not is_autocommit`, which shows a client that guards its statements.

**Test.** `failed_requests::endings::nothing_commits_alone_after_sqlite_has_rolled_back`, and the real clients in `clients::failures`.
