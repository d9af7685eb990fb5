# Transactions that take the lock late

**Problem.** ORMs send a transaction a statement at a time. With `BEGIN IMMEDIATE` it holds the one write lock across six round trips, so a database committed 830 a second
against PostgreSQL's 5,280, and about 100 with distant clients. With `BEGIN DEFERRED`, as Prisma begins, any commit between a transaction's first read and its first write failed it:
94% of tries with 16 clients, though they shared no row.

Its rowids and its conflicts over busy rows were later changed by [claims](claims.md).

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

## Figures

From `tidewell-load interactive --seconds 1.5`, with 16 clients, on an idle 32-core AMD EPYC (Zen 3) virtual machine, built without link-time optimization. Each is the median of three runs at
"Try other lines for a transaction's statements, and a snapshot at BEGIN", with the worst in brackets, and a34308e ran in turn with it. The relay added about 1.6 ms to a round trip when asked for
0.5 ms each way, and 2.5 ms when asked for 1.

| commits a second, and the share of tries that failed | loopback | 0.5 ms each way | 1 ms each way |
| --- | --- | --- | --- |
| a34308e, `BEGIN IMMEDIATE` | 783 (755) | | 62 |
| a34308e, `BEGIN DEFERRED` | 345 (321), 94% | | 44, 93% |
| `BEGIN IMMEDIATE` | 644 (593) | | |
| `BEGIN DEFERRED` | 708 (656), none | 132, none | 85, none |
| `BEGIN CONCURRENT` | 2,112 (2,085), none | 974 (951), none | 696 (688), none |
| PostgreSQL, READ COMMITTED | 4,834 (4,653) | 1,094 (1,092) | 769 (762) |
| PostgreSQL, SERIALIZABLE | 3,725 (3,665), 27% | 875 (860), 20% | 626 (599), 16% |
| `BEGIN CONCURRENT` sent with the first statement | 2,604 (2,558), none | | 807 (803), none |
| the same on PostgreSQL, READ COMMITTED | 5,185 (5,135) | | 886 (862) |
| the same, SERIALIZABLE | 4,106 (4,093), 24% | | 678 (663), 23% |

The checkout, whose rows are seldom shared, gave 2,122 on loopback, against 5,273 and 4,904 for PostgreSQL's two levels.

With distant clients the round trips are nearly all of the time, and seven of 2 ms allow 16 clients 1,143 a second at most. On loopback the goal was PostgreSQL's rate, and this is 44% of it.

**Wrong guess.** We expected the replay to be the cost, and 5,000 a second. A profile on a busy machine put the replay with its rollback at 17% of the compute's time, the first run at 22% and the commit at 6%.
The rest is seven requests, each with its JSON, baton and system calls, and no part of it is large. The compute probably does nearly all of this on one thread at a time, since the executor calls for help only after 0.7 ms, and
16 requests take about that. PostgreSQL has a process for each client, and no gateway.

| each by itself, on loopback | commits a second, three runs | |
| --- | --- | --- |
| as built, where only writes stay in the database's [line](lines.md) | 2,284, 2,090, 2,015 | kept |
| `COMMIT` stays in line too | 2,079, 1,978, 2,120 | no gain |
| every statement stays | 2,113, 1,879, 2,168 | no gain |
| only `COMMIT` stays | 2,211, 1,863, 1,742 | no gain |
| the snapshot is taken at `BEGIN` | 2,555, 2,212, 2,321 | 11% |

The last saves one round of confirmation by the log nodes, but lets a commit between `BEGIN` and the first read conflict. So instead the first read inherits the confirmation of the `BEGIN`, which is all that strict
serializability needs, and the `BEGIN` waits for no commit under way. That form was not timed on an idle machine.

**More threads** gained nothing that we could see. "Try more threads for a transaction's statements" calls for help at a backlog of 100 µs, and can keep requests with a baton out of the line. Only an overloaded
machine was free, with logs in memory, so four clusters took 76 turns each of 0.6 s, and these are the three best of each. That is weak evidence, and an idle machine may yet differ.

| | commits a second |
| --- | --- |
| an earlier build, with two rounds of confirmation | 2,869, 2,817, 2,601 |
| with one, as kept | 3,391, 3,265, 2,796 |
| and help at 100 µs | 3,331, 2,757, 2,755 |
| and no line | 3,117, 3,075, 2,763 |

Even with no queueing, a statement took 0.25 ms on the idle machine, which with two waits for the log allows 16 clients about 5,700 a second.

**Rejected unbuilt.** A snapshot at the last durable commit would spare the first read its wait for the log. But a client that reads to learn the fate of an `OUTCOME_UNKNOWN` commit could then miss it.
