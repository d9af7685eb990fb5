# Splitting index pages in two

**Problem.** SQLite relieves a full page by dealing its cells out again among three neighbours. They are then all nearly full, so it soon does so again. With random keys, a thousand inserts rewrote 347 pages whole.
Each must be searched for moved bytes, logged, folded and compressed.

## The rules that were tried

Plain SQLite in memory, a million rows in transactions of 200. Each cell has the index's mean fill over the second half, and the pages that balancing rewrote for each thousand inserts.

| rule | UUID | (user, time), 300 users | 3,000 users | 100,000 users | Zipf users | 300 users, time descending |
| --- | --- | --- | --- | --- | --- | --- |
| SQLite's | 89%, 347 | 88%, 223 | 90%, 180 | 91%, 185 | 90%, 200 | 58%, 336 |
| share with one neighbour | 81%, 163 | 85%, 115 | 82%, 84 | 82%, 81 | 84%, 98 | 59%, 153 |
| always halve | 69%, 41 | 53%, 20 | 67%, 19 | 70%, 16 | 61%, 17 | 53%, 20 |
| halve, but leave runs to SQLite | 70%, 49 | 88%, 216 | 90%, 175 | 74%, 30 | 84%, 156 | 59%, 325 |
| halve, but cut any run at its new key | 67%, 43 | 91%, 11 | 61%, 15 | 66%, 18 | 72%, 14 | 56%, 18 |
| **cut runs of three pages at the new key, leave shorter ones to SQLite, and halve the rest** | 69%, 43 | 89%, 13 | 90%, 178 | 74%, 28 | 84%, 60 | 53%, 20 |

A *run* is told from the keys alone: the new one shares more leading bytes with a key well before it than with the next. So it needs no state, and also works for one column of text such as `user#time` (91%, 20).
Runs of two pages instead of three gave 73% for 3,000 users.

Halving always does leave (user, time) half full, as feared. The chosen rule keeps that index as full as SQLite does. For random keys nothing gave both: a page that may only split is 69% full on average, and each point above that is paid for in moved cells.

So the growth is confined to those who gain by it. The rule applies only once a transaction has changed 16 old pages, and not where both neighbours are changed already, as in a bulk load or a small index. An application's ordinary commits leave the tree that plain SQLite would.
Cells of over 100 bytes are left out, on judgement and not by measurement: a `WITHOUT ROWID` table of wide rows would make its whole file grow, and a cold search reads much of a vector index.
Databases with `auto_vacuum` are left out too. They have asked to stay small, and the comparison with plain SQLite found that `PRAGMA incremental_vacuum` gives a row for each free page.

Interior pages follow the same rule. At first they didn't, and each balancing of three moved leaves between [groups](../wakes/tree-order.md), which stores them again.

A build with `SQLITE_DEBUG` ran 10,800 transactions of inserts, updates, deletes and rollbacks with the rule always on: three page sizes, keys of up to 1,500 bytes, with and without rowids. No assertion failed, and `integrity_check` passed.

## What it costs

The half that stays keeps the bytes of the cells that left, until new ones overwrite them, and they are stored. Zeroing them would put 2 KiB more into each split's difference, so that was not built.
[hot-writers.md](hot-writers.md#the-second-round) has the whole cluster's figures, with sizes and wakes.
