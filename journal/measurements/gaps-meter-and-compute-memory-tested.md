# Gaps of rowids, the meter and a compute's memory, tested

Someone who hadn't written these changes tried to break them on loopback clusters. The builds were for debugging, and the machine was crowded, so nothing here is a timing.

## Found

| fault | state |
| --- | --- |
| [skipped rows leave a gap that is filled](../bugs/transactions/bug-skipped-rows-leave-a-gap-that-is-filled.md) | fixed |
| [a short replay makes a query free](../bugs/quotas/bug-short-replay-makes-a-query-free.md) | fixed |
| [ranked rows are not counted](../bugs/open/bug-ranked-rows-are-not-counted.md) | open |
| [a crowd of readers fails on a small compute](../bugs/open/bug-crowd-of-readers-fails-on-a-small-compute.md) | open |

## Held

| what | result |
| --- | --- |
| overlapping transactions under faults, replayed on stock SQLite, before and after the two fixes | 19,711 commits, 2,171 repeated `COMMIT`s and 59 faults, with no promise broken |
| generated SQL against stock SQLite | no difference in runs of 19,978 and 30,665 statements. Only three rounds overlapped. Statements that forfeit a transaction were left out of the second, since an earlier run flagged only that documented rule |
| 13 kinds of insert after a deleted gap | sound rowids and files. `VACUUM` and a first `ANALYZE` change the schema, so they forget the gap |
| 15 kinds of lost answer beside failed `COMMIT`s and temporary objects, with and without a suspend | no false outcome, and no statement ran without its temporary objects |
| 56 clients with transactions of 100 rows, some of which hang up, roll back or are abandoned | 1,235 commits, with an exact sum and no row that a poller missed. The longest request took 4 s |
| 16 ways to end a transaction under a block | none stored a row or kept the lock |
| unread answers over HTTP and WebSockets, then statements of 100 MB | a compute of 1,024 MiB peaked at 913, and one of 4,096 at 2,959. All 72 writes of a small database succeeded meanwhile. The page cache was nearly empty |
| an argument of 30 MB, an answer of 150 MB, a batch of 30,000, and a value of 100 MB | all pass with 4 GiB. With 1 GiB the last gets `SQLITE_NOMEM` |
| a schema that grows past 64 MiB | refused, and the database still writes and shrinks |
| the controls of 13 earlier scripts for a compute | all pass |

## Not tried

Memory with a full page cache or many awake databases, cold gathering under hang-ups, the end of a spent budget, and an upgrade with the baton's new field.
