# Transactions that take the lock late

**Problem.** ORMs send a transaction a statement at a time. With `BEGIN IMMEDIATE` it holds the one write lock across six round trips, so a database committed 830 a second
against PostgreSQL's 5,280, and about 100 with distant clients. With `BEGIN DEFERRED`, as Prisma begins, any commit between a transaction's first read and its first write failed it:
94% of tries with 16 clients, though they shared no row.

## Choosing the test for a conflict

| option | verdict |
| --- | --- |
| compare the pages that were read, as SQLite's own `BEGIN CONCURRENT` branch does | In a model, 93% of checkouts still failed, since every insert reads its table's last page. It also has to renumber the pages that a transaction added |
| track rows and ranges, and merge changes | Not built. Stock SQLite reports no reads, and triggers, constraints and full-text indexes would each need rules of their own |
| run the statements again under the lock, and compare the answers | Chosen |

A replay costs a second run. In return its proof is one sentence: what commits is an ordinary serial run, and its answers are those that the client got. Random numbers, times and
rowids are fed back in only to make conflicts rarer. If that goes wrong, the result is a conflict and not a wrong answer. It also allows more than row locks do:
two blind increments of one row both commit, where PostgreSQL's `SERIALIZABLE` fails one.

- **The same connection is rolled back and used again.** A second one would have kept the old snapshot for free after a conflict, but it lacks the stream's temporary tables. So a deferred
  transaction that conflicts is replayed once more, without its queries, on the snapshot that it had.
- **An answer is kept as its SHA-256,** so a scan of any size takes 32 bytes. Only statements and arguments count against the limit of 4 MiB.
- **If nothing has committed meanwhile,** the tentative pages are committed as they are.
- **A transaction whose `COMMIT` is already in the request takes the lock as before.** So the setting can't make a batch fail, or run twice.

## Rowids

Every `INSERT` is answered with its last rowid, even in a table with a text key. So without reservations, any two overlapping inserts into one table conflict.
SQLite has no hook for choosing a rowid.

| option | why not |
| --- | --- |
| patch SQLite, or a prepared statement's program | It would cover triggers too, but needs a fork or private structures, and SQLite prepares statements again unasked |
| raise `sqlite_sequence` first | It gives only a floor, and a replay often needs a rowid below the table's highest |
| a temporary trigger that inserts instead | It breaks `RETURNING`, upserts and the count of changes |
| **rewrite `VALUES` so that each row calls a function** | Chosen. It covers what ORMs send. Any other insert takes the lock |

Three traps:

- A replay must check by itself that a reserved rowid is free. `OR REPLACE` or an upsert would overwrite another's row, and give the same answer.
- Ordinary writers must use the counters too, or each single `INSERT` would take the rowid of an open transaction. They do so once the database has had a concurrent transaction since its wake.
- A row that took a reserved rowid and was deleted leaves no trace, and `AUTOINCREMENT` promises never to give it again. So each table notes the last commit that may have added a row without a reservation.
  The first version took that position from the request's report, which is zero after a transaction's first request. The test against a serial run of plain SQLite found it at its sixth seed.

SQLite evaluates a row's rowid twice if there is a `BEFORE` trigger, which is why the function takes the row's number.
