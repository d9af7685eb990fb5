# The comparison with SQLite looked away from lost transactions

Found by an independent test of the fixes to the SQL engine. Its script compares generated SQL with stock SQLite, and reports differences since
[streams refuse the rest of a lost transaction](../transactions/bug-statements-commit-alone-after-sqlite-rolls-back.md). The project's own comparison passed only because it
split its requests at those places, and accepted any answer where SQLite said "no transaction is active".

**Which is right.** Send these in one request, where the first `UPDATE` breaks a constraint:

```sql
BEGIN; UPDATE OR ROLLBACK accounts SET n = n - 10 WHERE id = 1; UPDATE accounts SET n = n + 10 WHERE id = 2; COMMIT
```

SQLite commits the credit alone, and the script demands that. A program that calls SQLite sees the error before it goes on. A client that has sent all four
can't, and no part of a transaction may commit alone. The same holds behind a failed `BEGIN`. The request is the same byte for byte whichever is meant, so no
server can satisfy both, and the script's expectation is the one that gives way. The refusal then tells the client to send `ROLLBACK`, which must
therefore [succeed](../transactions/bug-rollback-fails-on-a-forfeited-stream.md), where the script expects an error.

**Fix.** The project's comparison splits nothing and excuses nothing. It has its own model of [the rule](../../../docs/transactions.md#what-a-failure-does-to-a-stream),
which says just which statements must be refused, and every other answer must be SQLite's. It also gained FTS4, inserts of several rows beside full-text
indexes, and turns that dwell on lost transactions. It then found [one more bug](../sql/bug-undone-schema-change-ends-a-deferral.md).

A copy of the independent script that models the same rule was run on 133,000 statements from new seeds. One answer differed, and stock SQLite's was the wrong one: its integrity check
called a sound FTS5 index damaged after another connection's commit.

**Cost.** None.

**Test.** `twins::streams_that_share_connections_agree_with_connections_of_their_own`, in the engine's tests. `DIFFERENTIAL_SEEDS=0..2000` passes too.
