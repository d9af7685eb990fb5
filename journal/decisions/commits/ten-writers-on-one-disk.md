# Ten hot writers of 8 GiB on one disk

**Problem.** [Ten writers](starting-hot-writers.md#ten-writers-still-miss-their-goal) fell behind for good after 90 s, their page server took 3,431 MB on a budget of 1,920, and their neighbours' p99 rose fiftyfold.

The quiet machines were 32-core AMD EPYC virtual ones, without link-time optimization. The nodes had twelve cores and one disk, the compute 1 GB of cache, and the page server its default memory. The store's folder was in memory.
Each figure is one run. Each commit's count of changed rows was checked, and no run ended with the check from cold.

## The roofline

A row needs one random leaf, and memory holds a fiftieth of them. A commit's 185 leaves are never neighbours, so ten writers need 56,000 requests a second, whatever else is done. `fio` gave this, with a log's 32 KB syncs beside the reads:

| reads under way | reads a second | a sync, p50 / p99 in ms | the same on a busy machine |
| --- | --- | --- | --- |
| 1 | 15,000 | 0.26 / 0.41 | 7,000; 0.7 / 6.3 |
| 2 × 16 | 111,000 | 0.63 / 0.97 | 79,000; 0.9 / 5.0 |
| 4 × 16 | 131,000 | 0.86 / 1.5 | 110,000; 1.4 / 2.6 |
| 8 × 185, as before | 142,000 | 3.9 / 15.4 | 106,000; 10.7 / 30.5 |

So a long queue buys almost nothing, and the log pays for it. On the busy machine a random write cost 1.4 reads, and a page within a long write a fifth of one.

**Why after 90 s.** Until differences fill their memory, hardly a page is written again. Then 21,000 a second were, each in a request of its own. Two faults, both found by reading, then kept a backlog from ending.

## The changes

| change | why | its own gain |
| --- | --- | --- |
| Pages are written at a hand, in a file of twice their size | Most places ahead of it are free, so writes form runs | The disk's write requests, the logs' included, stay at 3,000 a second while rewrites rise to 17,000 |
| Differences get nine sixteenths of the memory with the index, and use more of that | The old rule settled at three quarters of seven sixteenths | 21,000 rewrites a second became 17,000 |
| A thread has 16 requests under way, and a read two threads | The table above | with `fio` only |
| A read that has timed out leaves the queue | It used to stay, so past 500 ms every leaf was read both there and by the page server | a test only |
| A database recalls two requests' leaves at a time, and waits while two writers are in line | A backlog's 32 requests recalled all theirs, and the clock dropped those before their turn | A backlog read 2.0 times its leaves, on a small cache. Ten now catch up reading 1.0 times |
| Eight readers, not four | Only a backlog keeps them busy | Ten catch up at 112,000 reads a second, not 88,000, of which 58,000 only hold the rate |
| Neighbours keep their pages while they have under a sixth of the cache | The clock's round every 10 s dropped pages that are read once in minutes | beside two writers, p99 9.5 to 6.8 ms, but the first run's host was busy |

**A wrong first try.** Each turn to recall waited for one commit. With two turns that let in two requests for each commit, and a backlog still read 2.15 times its leaves.

**A second.** The differences' larger share came out of the neighbours' pages, which the scene of a neighbour showed once it ran for 24 s and not 6. Hot writers' pages and shelves together now give way down to eleven sixteenths, as before.

The disk cache's [invariants](leaves-first-and-the-disk-cache.md#invariants) hold, but that its index and differences may take nine sixteenths of the memory. A turn bounds only when leaves are read, so a restore, a fail-over, an erasure and a token do nothing new to it.

## The page server's memory

A missed leaf holds each block of its group until the last has come. A large bottom block comes from the tier at once, and a small one above it from the store. Up to 16,384 pages were under way, and 32 more for each call, and nobody counted their blocks.
That is 3 GB when ten writers' misses all go to the page server, as they did once the disk cache was late. The original peak wasn't traced, so that this caused it is inferred. With the disk cache off, eight writers took a server to 594 MB on a budget of 400.

Now a database's prefetches wait for room beyond their first few pages. The room is a sixth of the budget, databases take turns at it, and no read asks for it while it holds some. Reads that block a statement pass it.
The first version left 128 pages uncounted at any budget. A table's groups have 1.6 MB, so its test still peaked at 235 MB on a budget of 128, against 350 with no bound. That count now follows the budget.

## Result

This is at f722f09d, which had four readers, and beside 100 neighbours.

| five minutes, after the first 30 s | before | after | goal |
| --- | --- | --- | --- |
| MB/s | 17.4 | 20.2 | 20 |
| commit p50 / p99, ms | p99 53,000 | 20 / 774 | p99 100 |
| compute and page server, ms a MB | 186 and 58 | 151 and 58 | 230 together |
| read and uploaded for each byte, PUTs a MB | 1.8, 2.57, 0.45 | 1.57, 2.49, 0.41 | 2, 2.5, 0.5 |
| the page server's peak, MB | 3,431 | 2,054 | 1,920 |
| neighbours' p50 / p99, against 1.2 / 2.1 alone | 24 / 118 | 5.2 / 29 | twice |

The longest wait was 3.8 s, and the cold start's backlog was that long at 30 s, so the p99 is probably all from there. Eight readers were chosen to end it sooner, and five minutes with them remain to be measured.

| where the time goes | |
| --- | --- |
| a typical commit | 20 ms. With its index and all files in memory it takes 7.4, so the rest is the disk cache and the log's sync |
| the disk | 63,000 requests a second of the 131,000 that such a disk took |
| cores | 4.9 of twelve. The compute has 3, of which a fifth is its readers. Its profile is flat: copying has 7%, and the kernel 25% |
| a cold start | The store sends 1.3 GB/s for 8 s, which is twice the indexes. The fill ends at 20 s, at 160,000 pages a second, and the backlog by 34 s |

## The neighbours still miss their goal

| neighbours' p99, ms | alone | beside the writers |
| --- | --- | --- |
| two writers | 3.2 | 6.8 |
| the same, and another thread takes over the sockets before each poll of a large request | 2.5 | 6.4 |
| four of 2 GiB, with a short queue | 2.4 | 7.5 |
| ten | 2.1 | 29 |
| ten of 1 GiB, with **no disk**: their indexes and every node's files in memory | 1.8 | 6.7 |

**What stands in the way.** Twice 2.1 ms leaves 2 ms. Ten writers' reads take 1.1 of those from each sync, and with no disk at all the wait already grows by 4.9. Neighbours share one gateway, one compute and its connections with commits of 100 KB, and which of those costs most wasn't found.
Two designs were tried. The short queue, with the other changes, took four writers' neighbours from 11.9 to 7.5 ms, and ten's from 118 to 29. The second row gained no more than the noise, and is in the commit "Spare hot writers' neighbours a wait for the watchdog".

## Tried and not kept

| option | result |
| --- | --- |
| 40 calls of the fill at once, not 16 | Worse in three runs: commits nearly stopped from 12 to 20 s, and the p99 from cold was 16 to 18 s, against 8.5 and 10 |
| Fat link-time optimization | The build hadn't ended after twelve minutes on twelve cores, where an ordinary one takes four on 32. So its gain is still unmeasured. One writer from cold waits for the store, and had a p99 of 0.90 and 0.97 s without it |
| The kernel's cache for the file | Not built. It would pass by using memory that `--cache-mb` doesn't show, and the default already takes a quarter of the machine's |
