# What each predictor gains, and long statements

**Problem.** Predictors had been added one fault at a time, and nobody knew which still paid. And 3,000 inserts into cold random indexes took 6 s as a batch, but over 15 s as one statement.

## How they were measured

Each predictor now counts the bytes that it asks for, and those that are then read. Temporary switches turned one off at a time.
The database was new to all of them: 700 MB made by SQLite, with 1.2 million invoices under three random indexes, accounts, products, a `WITHOUT ROWID` table, 4,000 rows of 14 KB that grew in no order, and a blob of 8 MB.
Each request ran once on a cold copy. The store took exactly one second and reads weren't hedged, so seconds are rounds. The machine was at eight times its cores' load, so long statements include up to two seconds of CPU, and a difference under one round means nothing there.

| predictor | request | rounds with | without | used / wasted | verdict |
| --- | --- | --- | --- | --- | --- |
| the scout | a transaction of three statements | 2 | 6 | 11 / 0 pages | kept |
| | a join of 30 rows | 3 | over 25 | 62 / 0 | |
| its count of rows for a `LIMIT` | a join of 20 rows | 4, with 21 MB | 4 to 5, with 54 MB | 67 / 6, against 57 / 96 | kept |
| its small trees | the join of 30 rows | 3 | 4 | 5 / 5 | kept |
| its random values (new) | one insert of `uuid4()` | 2, with 4 requests | 3, with 17 | 4 / 0, against 4 / 15 | added |
| its growing window (new) | 5,000 rows through an index | 6 | 10 | 5,172 / 0 | added |
| | `INSERT ... SELECT` of 3,000 rows | 5 | 9 | 7,973 / 0 | |
| scouts in line | 32 writers at once | 2 | over 25 | 59 / 0 | kept |
| a scan's leaves and interior pages | 546 MB | | not run: a round for each of 333 groups | 133,663 / 0 | kept |
| | 2,000 neighbouring rows | | | 140 / 147 | |
| a scan's chains | `quick_check` of the long rows | 10 | over 30 | 11,843 / 0 | kept |
| | a scan of them | 5, in 250 calls | 6, in 3,677 | 5,526 / 0 | |
| | deleting half of them | 4 | 5 | 1,258 / 1,983 | |
| pages by number | the blob | 2 | 2, in 12 calls | 1,952 / 479 | **deleted** |
| | one long row | 3 | 3 | 0 / 16 | |
| regions, for a lone writer | updating 80 long rows | 9 | 9 | 43 / 5,254 | **deleted** |
| | `INSERT ... SELECT`; a batch; `UPDATE` | 4; 8; 8 | 4; 9; 10 | 58 / 5,793 | |
| signposts | a row by index; the transaction | 2; 2 | 3; 3 | 0.5 / 0 MB; 0.5 / 0.9 MB | kept |
| | a row by rowid | 2, with 1.5 MB | 2, with 0.6 MB | 0 / 0.9 MB | |
| the wake set's right edges | an append; the latest ten rows | 1 | 2 | 88 KB in the head | kept |
| its upper interior pages | the transaction; one insert | 2 | 3 | 12 KB | kept |
| its start of the file | seven short requests | the same | the same | 28 KB | kept, see below |
| a parent's group, as a guess | a recent row, whose parent came with the head | 2 | 3 | fetches nothing more | kept |
| the bucket beside the directory | one long row | 3 | 4 | 0.1 / 0 MB | kept |
| a chain's sequels | the blob | 2 | 6 | 7 / 0 MB | kept |
| a small database's first pages | three statements | 1 call | 7 calls | not counted | now part of a route |
| lessons | a returning user's first page, median of 18 sessions | 15.6 | 15.7 | not counted apart | kept, see below |

Lessons and the start of the file gained nothing here, nor did the start in those sessions. Lessons stay for a database whose wakes repeat one read, and the start for a small database, which it holds whole.
Regions stay for a writer that keeps others waiting, and for an integrity check. What they save there is calls on a [starved](../commits/starvation.md) node, which these runs don't show: 256 long rows take 24 trips and not 769.
The pages that a snapshot keeps ahead matter only under a full cache, so they weren't turned off.

**Found and left.** A signpost is sought for any integer after `=`, so a row by rowid fetches two groups for nothing when an indexed column has the same value. The clue is made before the schema is known.

## A second pass

Routes are now counted too, and so are a large head's parts. Each predictor was turned off again, beside the hot sets, on new data: 100,000 accounts, 400,000 invoices under two indexes, 1,500 rows of 30 KB and a blob of 8 MB.
The store took one second, so these seconds are rounds. They are single runs at a load average of 95, and the counts are of all nine requests together.

| predictor | request | with | without | used / wasted, KiB |
| --- | --- | --- | --- | --- |
| the scout | a join of 20 rows; a transaction | 3.1; 2.2 | over 20; 5.1 | 13,784 / 0 |
| scouts in line | 24 writers at once | 2 | 4 | 92 / 0 |
| small trees | the join | 3.1 | 4.1 | 4 / 8 |
| routes | the join; the blob; calls for all requests | 3.1; 2.6; 983 | 4.4; 3.6; 3,140 | 10,408 / 100 |
| a scan's interior pages | 110 MB | 4.1 | over 20 | 1,816 / 0 |
| a scan's leaves | | | not run: a call for each page | 110,148 / 0 |
| a scan's chains | `quick_check`, with 6,000 long rows | 18.5 | over 40 | 338,812 / 95,748 |
| regions | the same | 18.5 | 22.9 | 24,676 / 0 |
| signposts | a row by index; the transaction | 2.0; 2.2 | 3.4; 3.4 | 1,342 / 0 |
| sequels | the blob | 2.6 | 9.2 | 13,723 / 0, in the run with 6,000 rows |
| the bucket beside the directory | one long row | 3.1 | 4.2 | 40,477 / 0 |
| the wake set | | | not run | 57 / 1,067 |

We had hoped to delete a scan's chains, since the scout follows chains too: a `SELECT` of the long rows took 9.6 with them and 11.2 without. But no scout runs for an integrity check.

| deleted | why |
| --- | --- |
| fetching the directory's sheets ahead of a scan | It made up for a page server that remembered 64 interior pages. It now remembers 1,024 |
| the compute's own rule for a small database's first pages | The route for the schema brings them |
| lessons in the wake set | The [hot set](../../../docs/hot-sets.md) replaced them |

**Two deletions that failed.** The start of the file had gained nothing above, so we dropped it for large databases ("Count what routes bring, and drop three predictors"). A test then took a round more.
Those measurements were of imports, which list their roots. A database that was grown by commits doesn't, and its tables of one page travel only in the start.

And without regions, a lone writer that the scout can't follow took 769 trips to replace 256 long rows, where it had taken under 60. It gets them again, but only after 24 misses that no other predictor had asked for, and only at such misses.

## One long statement

A pass stopped at 64 misses, and began again from the statement's start. So a statement went at 64 groups a round, and could not be helped at all once replaying it took over 250 ms.

| option | verdict |
| --- | --- |
| Fetch a whole tree once a statement has missed much of it | Right for 3,000 rows in 50 MB of index, and a hundred times too much in 5 GB. Not built |
| A scout that waits when its window is full, and never starts again | It is linear, but a made-up page stays in its cache, so each level of each tree needs another scout behind it. Not built |
| A window that grows with the pages that have arrived | A scout that is wrong would grow as fast as one that is right. Not built |
| A window of eight times the scout's pages that the real run has read, up to 4,096 | Built |

Three things came with it.

- **Random keys.** With `uuid4()` the scout drew other keys than the statement, and fetched other pages on every pass. Each statement now has a generator that is seeded from its stream's secret and its number, and the scout replays it.
- **Finding a page's parent** searched the children of every interior page so far. It is now a map, which lasts from one pass to the next.
- **A scan** would have had the scout replay it for longer and longer. The scout now waits while read-ahead foresees every miss, and rests twice as long after each pass that finds nothing.

With the store at 300 ms, once each, on the same busy machine:

| seconds | a34308e | now |
| --- | --- | --- |
| 3,000 inserts as a batch | 6.1 | 3.6 |
| the same as `INSERT ... SELECT` | over 15 | 2.5 |
| the same with `uuid4()` and `random()` | 3.6 | 2.4 |
| updating an indexed column in 3,000 rows | 10.8 | 4.2 |
| deleting 3,000 neighbouring rows | 13.7 | 2.9 |
| 5,000 rows through an index | 5.2 | 2.8 |
| a join of 3,000 rows to two tables | 10.0 | 2.8 |

The old build did well on random keys by accident: its passes fetched the whole of each index, which only a small one allows.

**Not solved.** Replaying is still quadratic beyond 4,096 misses. And once a statement has read more than the compute's cache holds, a pass misses pages that the statement is done with.

## The cold scan

`tidewell-load storm --streamed --population 8 --wakes 1 --follow-ups 1 --writers 1 --seconds 0.2 --schemas NAME` ends with a scan of 1 GiB, and counts the bytes of the rows' text, which are 51 to 91% of the file.
These are MB/s on an idle machine of 32 cores, with release builds without LTO: medians of three runs in turn, with the worst in brackets. The warm figure is a second scan, and is what SQLite can consume.

| schema | a34308e | now | warm |
| --- | --- | --- | --- |
| `shop` | 150 (141) | 265 (247) | 991 |
| `chat` | 135 (125) | 231 (221) | 962 |
| `sensors` | 65 (64) | 182 (175) | 831 |
| `wiki` | 62 (62) | 280 (267) | 436 |

**The goal of 300 is missed.** These are for `shop`, in the same runs:

| change | MB/s | verdict |
| --- | --- | --- |
| without sheets of the directory fetched ahead | 125 | A page server remembered 64 groups, so a scan that was further ahead waited for a sheet every 64 MiB. Since replaced by remembering more |
| with 48 groups ahead, and not as many as it reads in a second | 165 | The longer window is kept |
| without the head start for a scan that its bytecode shows can't stop | 200 | The head start is kept |
| with 8 MiB of leaves ahead on the compute, and not 2 | 226 | A quarter of the calls, and no faster. Not kept |

**Wrong guess.** On the busy machine the scan seemed bound by CPU, and neither the sheets nor the longer window showed any gain.
What remains is probably the store: two rounds before the scan begins, and then the scheduler's window, which starts at 64 MiB and allows no hedging while it is full. That was not tested.
