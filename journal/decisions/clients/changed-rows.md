# Changed rows are found by comparing trees, along paths that the commit notes

Applications had to poll, which keeps a database awake, or keep an outbox, which a restore silently takes back. The feed must equal the database at each position, under any SQL, and cost nothing while it is off or waiting.

## The options

| option | why not, or why |
| --- | --- |
| Triggers and a hidden table | A restore takes the table back. It shows in dumps, exports and local copies, needs trimming, and makes each commit write a second tree |
| SQLite's pre-update hook, with rows in the record | It needs its own undo for statements and savepoints, a spill for large transactions, and a case each for `VACUUM`, `ALTER`, a bare `DELETE` and restores. It doubles a record, and compiling the hook in costs every database |
| Changed pages alone | A leaf names neither its tree nor its parent, and an overwrite may change only the last page of an overflow chain. Finding that row takes a scan of the database, and a column after a long text is changed in just this way |
| **Compare the trees, led by noted paths** | The answer comes from the two states, so no kind of statement can be missed. The notes only save time |

The first three were argued and not built.

I first thought of listing the path's pages in the record as empty differences, which needs no new format. But the root would then get a version with every commit, which each read of it would have to fold, and local copies would be sent it.

## How it works

A patch has SQLite report the pages from the root to the cursor at each insert, overwrite and delete, and an overwritten row's first overflow page. The record holds them after its origin, in about 10 bytes for a small commit. It also lists the pages that were written with their old bytes. Without those, a `DELETE` and a refill can put an identical leaf over a different chain.

A gateway fetches a run of records and the noted pages, and brings each page forward by the differences. Asking the page server for each page at each position would fold a hot page's whole chain each time. The gateway then merges the old tree with the new, and steps over each subtree that both have and that isn't noted.

A table with a primary key that isn't its rowid takes two passes, removals first, because two rows can swap keys. A cursor inside a transaction holds each tree's path as child numbers. So it is small whatever the keys are, and holds no row's data.

A commit without notes has both trees compared whole, 32 MB to a call. That is a restore, a `VACUUM`, a transaction too large for the log, or one that began before the setting reached its compute. So no race with the setting can lose a change.

## Invariants

1. A page that is in use before and after a commit, and is neither changed nor noted, has the same entries below it. A write notes its whole path at the time. Any later rebalancing writes the new parents, and notes the path to those.
2. What a reader gives depends only on pages at durable positions, so a cursor means the same everywhere.
3. A row leaves only under a token that is good after the read, and that was issued before the row's commit or took the snapshot itself.

| event | what it does |
| --- | --- |
| a restore | It is a commit, and its changes are found by a whole comparison |
| a reset, an upload or a branch | The database has another id, so the cursor gets `START_AFRESH` |
| a fail-over or a suspend | Nothing. Only confirmed positions are read, from whichever page server or head the row names |
| a rewind or a rebuild | The history's number changes. The cursor goes on if its position is within the rewind's end and still has the same time, so a power cut that loses nothing costs no snapshot |
| an erasure, or the window | The notes are in the records, and go with them. They count as written and stored bytes |
| a token | See 3. A token that a team signs is dated only to the second, so the cursor carries a signed digest of the token that took the snapshot. Without that, its first second's commits would count as too old |
| a budget | A team has 16 reads at once on a gateway, each of about 25 MB at most, 128 MB for large rows and unread answers, and 512 MB for caches of sleeping databases. Reads run off the threads that serve SQL. A transaction gives up its notes at 131,072 pages |

## A whole team

An awake database's commits are in no row, and each change should be listed once.

| option | why not, or why |
| --- | --- |
| Computes report commits to the catalog | Every database would pay, followed or not |
| The cursor holds each awake database's position | It would grow with the team |
| The cursor is a time | A skewed clock would lose changes |
| **The leader keeps a bulletin in memory** | It hears of rows anyway, and asks computes only about awake databases that somebody follows. It remembers what it has told, so a suspend repeats nothing |

Each call first surveys the team's awake databases, so it misses no acknowledged commit. A wait holds one long poll for each 64 awake databases, shared by all the team's followers. I first planned to poll computes every 25 ms, which misses the 20 ms and costs the leader 40 calls a second for each followed team.

The cursor also holds the rows' durable change number. A new leader has no bulletin, so the old pass over all rows takes over once, and may repeat changes. An erased database has no row for that pass to find. So deletions are the only durable part: two keys each, kept for 30 days. A member writes them only at version 9, as it applies the deletion, and no decision of the catalog reads them.

## Shapes and Parquet

[Electric's shapes](shapes.md) have a file of their own.

`tidewell follow` saves a Parquet file just as it does one of JSON lines, so the argument about kills is the same. Rows stay JSON inside it. A column for each of a table's would need a folder for each table and version of its schema, a type that SQLite doesn't enforce, and a save that names many files at once.

I tried the crate `parquet` without Arrow. It still brings eight crates, and turns on features of `twox-hash` and `num-traits`, which nearly all our crates are built on, the servers' included. `polars-parquet-format` has only the format's Thrift structures, and no dependency. Ten flat columns of plain values take 150 lines beside it, and DuckDB reads them in two tests.

## What it costs

`tidewell-load feed --seconds 2 --databases 2000`, an `optimized` build, with the whole cluster and the load on four shared cores. A compiler ran on the same cores during the second run. Each column is one run.

| | first | after the three changes below | wanted |
| --- | --- | --- | --- |
| from a commit's answer to a consumer, p50 and p99 | 8.5 and 13.2 ms | 8.9 and 10.8 ms | 20 ms |
| the same to a team's follower | 0.6 and 3.6 ms | 0.3 and 0.7 ms | |
| commits a second with the feed on, against off, in three rounds | 1.43, 1.00, 0.95 | 0.91, 1.15, 0.87 | 0.8 |
| changes a second at a limit of 1,000 and of 10,000: a snapshot | 103,000 and 271,000 | 86,000 and 277,000 | 50,000 |
| commits of 1,000 rows | | 42,000 and 197,000 | 50,000 |
| one commit of 200,000 rows | | 29,000 and 101,000 | 50,000 |
| commits of one row | 16,000 and 13,000 | **15,000 and 14,000** | 50,000 |
| the same while the database sleeps | 625 | **11,000 and 28,000** | 50,000 |
| a team's wait, over 3,000 and 2,000 sleeping databases | 0.004 cores of the gateway | 0.005 | 0.01 for 400,000 |
| a gateway's memory for each of 2,000 waiters, each on its own database | 70 KB | **44 KB** | 30 KB |

- A sleeping database was read through a pull's cache of 8 MB, which couldn't hold one epoch's records. It now gets up to 256 MB, which lingers while its consumer has more to read.
- Boxing the steps around a wait saved 26 KB.
- Stepping over shared children in a loop of its own showed no gain, though the profile had put those steps first. So the time for commits of one row is probably spent waiting for the page server, and not in the gateway. Each call fetches every page that it needs afresh, and a call of any size takes 8 ms or more. Keeping a consumer's pages from one call to the next is the thing to try.

## Catching up, and waiting

The guess above was half right. At a limit of 1,000, a commit of one row cost the page server 18 µs and the gateway 25, one after the other, and a call began with about eleven round trips.

| change, each on top of the last | commits of one row a second, at a limit of 1,000 and of 10,000 | µs a commit, page server and gateway |
| --- | --- | --- |
| before | 18,000 to 26,000, and 13,000 to 17,000 | 18 and 25 |
| a read leaves its pages and its run of commits for 2 s, under its place; fetches go in calls of 32 pages | 29,000 to 34,000, and 23,000 | 7 and 22 |
| a read has 48 MB from its start, drops a page's old image after each commit, and steps over shared rows in a loop of its own | 35,000 to 41,000, and 38,000 to 42,000 | 5 and 19 |
| a wider filter of suspects, and no new vector for each page in each run | within the noise | |

Those are passes over 20,800 commits on one running cluster, while the machine's other cores were overloaded. In three alternate runs of `tidewell-load feed --seconds 1.5 --databases 0`, the first row gave 12,400, 16,400 and 22,100, and the last 33,500, 28,200 and 35,900. Commits of 1,000 rows went from 48,000-56,000 to 112,000-120,000, and one commit of every row from 28,000-37,000 to 63,000-68,000.

**That still misses 50,000.** The gateway's time is now spread thin: a tenth each in copying pages, in scanning interior pages and in parsing leaves. It is all on one task, so the next step is to read two stretches of a run side by side. The test's table is 22 MB, which fits the 48 MB. A larger one with even traffic will fetch a page for most commits, as before.

I argued against reading the next answer ahead of its call. Its token would be judged by a row up to 2 s old, and its key has the newest position, which a busy database keeps changing.

Leftovers hold only pages at durable positions of one history, so a restore or a fail-over does nothing to them. They are reached only after the token and the row have been checked, so an erased database's are never served, and are gone in 2 s. A team has four sets, and a gateway 16. Without room, a read goes on as it used to.

| for each of 2,000 waiters, each on its own database | KB of the gateway |
| --- | --- |
| before | 44 to 53 |
| no copies of a row, 1.4 KB each, in the waiting futures; the request's head copied out of hyper's buffer | 36 |
| the call served without hyper, as plain SQL is, which saves two buffers of 8 KB | 24.5 |

A connection that had carried any other kind of request stayed with hyper, and cost the middle figure. Hyper now gives it back at the next call for changes, once its own buffer is flushed. With `--reuse-connections`, in one run of each, that took a waiter from 37 KB to 19.

Two more runs of the same build lie outside the manual's ranges. One with 2,000 databases had a round with 0.64 of the commits, and read one commit of every row at 25,000 a second, as the machine's other work surged. The other had 400,000 databases, and a compiler on the same cores. Its first list took 19 s, a consumer's p99 was 27 ms, and commits of one row came at 21,000 a second. During the team's wait the gateway used 11.5 ms of CPU a second, against 11.8 before it, and the cluster 155 against 212. With 2,000 databases a wait had added 4 to 5 ms to the gateway's.

## Where a commit of one row goes

A consumer read 30,000 such commits, 1,000 to a call, on four cores of a busy machine. A commit took 23 to 27 µs, of which the gateway computed for 19 to 22, and the rest was mostly the wait for the page server. Reading one page from memory, checking it and writing 330 bytes would take about 3.

| share of the gateway's and the page server's CPU | |
| --- | --- |
| copying and checking pages, allocating, and counting references | 23% |
| the kernel and the runtime | 20% |
| walking trees: children, rows and the rest | 18% |
| finding a page's version | 9% |
| expanding stored pages, and decoding messages | 8% |
| JSON | 4% |
| all else, in pieces of under 1% | 18% |

| design | commits a second, in turn with the old build | kept |
| --- | --- | --- |
| before, in twelve passes | 26,000 to 43,000, with a median of 36,000 | |
| fetch the next 512 commits' pages while these are read; keep sorted lists of interior pages' children; parse only one of two equal rows | 42,000 to 55,000 in six passes, with a median of 47,000 | yes |
| and fetch the first run beside the schema, and expand stored pages in tasks of their own | 28,000 to 56,000 in six passes, with a median of 45,000. A cold start was no shorter | no. It is the commit "Try a feed's first run beside its schema, and stored pages in tasks of their own" |
| read two stretches side by side | Not built. A stretch needs its pages as the one before leaves them, so each reader would fetch every page and apply every difference. That is half of the work, so two would gain a third at most | |

The three changes that were kept were timed only together. Nearly all of their gain is the overlap, since the gateway's CPU fell only from about 19 µs to 18. In the profile the scan of children went from 6% to 2%, and parsing rows from 6% to 4%. The largest items left are first touches of cold memory: the old page, its list of versions and the new page's block.

**That still misses 50,000 in most passes,** on cores that share their caches with busy neighbours. `load feed` gave 43,000 against 25,000 in one run of each, and 53,000 against 44,000 at a limit of 10,000.

**A cold database pays once, and not for each change.** With 100 ms for each request to the store, its first call took 0.5 to 0.6 s, which is about five trips that each name the next. Later calls took 21 to 26 ms. So 30,000 commits came at 22,000 to 24,000 a second. To average 50,000, the benchmark's 20,000 commits would have to come in 0.4 s, and its store takes 50 to 300 ms for each trip. No reader that keeps nothing for a sleeping database can do that.

## A second reading

The row feed's argument held, and its copies equalled the exports in [every trial](../../measurements/changed-rows-from-outside.md). Invariant 3 overlooked that a token with a prefix, or one that a team signs, reaches a *name*. The team's wait was silent in four cases. All are mended, as that file says. The bulletin's marks, and their hand-over to a pass, are sound, because the state is always at or ahead of the bulletin.

## The cost while it is off

With the feed built and off, a simulated commit took [193,951 instructions](../operations/roles.md), against [193,908](../commits/third-witness.md#the-budget-of-instructions) for 0.3.0. Other changes lie between those two counts, and no timing has isolated it.
