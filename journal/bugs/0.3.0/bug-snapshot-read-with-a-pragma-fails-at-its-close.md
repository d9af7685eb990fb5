# A read of one snapshot failed if it had a PRAGMA

An independent tester found it. In a pipeline of `BEGIN`, `PRAGMA user_version`, a `SELECT` and `close`, every statement failed.

**Cause.** The [guard against a lone `BEGIN`](bug-lone-begin-succeeds-and-begins-nothing.md) spares a transaction that only ran queries, and took no PRAGMA for one.

**Fix.** A query is any statement that writes nothing and has columns. So `PRAGMA defer_foreign_keys = ON`, which prepares for writes, still isn't one.

**Cost.** None.

**Test.** The engine's `endings::a_pragma_that_only_reads_is_one_of_a_snapshots_queries`.
