# What a wake costs

**Problem.** A cold wake took 11.6 ms of CPU, half of it on the page server, and small machines finished 20 to 35 a second. These profiles are of 1 GiB databases, on a busy virtual machine.

**Wrong guesses.** We expected decompression and checksums to lead. Pages are compressed one by one, so expanding them is 2 to 4% of the page server, and checksums are 2%. Nothing was pushed to the compute that it didn't ask for.

| what was there | share | what was done |
| --- | --- | --- |
| the kernel clearing new memory | 41% of the page server as its cache filled, and 15 points of that for the HTTP client's buffers | see below |
| the kernel's TCP, for 1.2 MB and nine requests | about a quarter of the page server | losers end with a reset |
| signing requests | 4 to 8% of the page server | nothing |
| a Raft entry and three syncs for nearly every wake | the catalog's 1.6 to 2.3 ms | [entries are shared](commits-beside-wakes.md): 1.8 ms against 2.2, once each |
| opening two SQLite connections, one of them the scout's | 10 to 16% of the compute | nothing |

**The client's buffers.** Hyper grows a connection's buffer to 400 KB and keeps it, outside every budget, and a storm has thousands of connections. Reqwest doesn't expose that setting, so the store's client now sits on hyper itself,
with 64 KB. The page server's CPU went from 1.8 times the compute's to 1.5 and 1.7, in two pairs of runs. The price is that proxy variables are no longer read.

**Ports.** A large hedge's loser is cut off by closing its connection, which then kept its port for a minute. Off loopback that would allow a page server about 470 a second for each endpoint. They now end with a reset.
We worked this out, and never saw it fail.

## Hedging feeds congestion

A page server that is late to see the winner is late to cut off the loser, and takes both bodies. Each read now notes how late a 10 ms timer fired, and how much longer than it should its body took. While the mean is over 8 ms,
reads are sent once. Four cores and 16 MB databases, one run to a figure:

| | requests for each wake | MB | page server's CPU, ms | finished a second |
| --- | --- | --- | --- | --- |
| beside six spinning threads, always hedged | 9.0 | 2.9 | 7.5 | 58 |
| the same, hedged only when not congested | 4.6 | 1.6 | 5.2 | 86 |
| the same pair without `SCHED_BATCH` | 9.0, 4.8 | 2.9, 1.6 | 5.9, 6.5 | 69, 62 |
| 700 wakes a second offered, always hedged | 10.8 | 3.8 | 7.5 | 230 |
| the same, hedged only when not congested; two runs | 5.6, 5.6 | 2.2, 2.2 | 6.6, 6.0 | 237, 278 |

The bytes fall by over 40%. The gain in rate is within the noise of that host, where bytes are cheap. It is meant for machines whose network is the limit.

## Not kept, and not built

- **More of the cache for new entries.** Past some rate a prefetched group is evicted before its use. With a cache of 48 MB, 60% for new entries instead of 30% cut a wake from 2.1 to 1.8 MB beyond that point, and changed nothing below it.
- **Splitting a read into ranges**, to beat 100 MB/s. It would save about 5 ms, and waiting for the slower of two requests costs about 60.
- **Asking twice more for the head's table alone.** That would be four copies of one request under another name.
- **Signposts that name a group's bytes, and cover rowids.** The second round could then start on whichever of the head and the signpost came first. It is the one way we saw to bring a read by key well under 500 ms.
  It needs a new format, and 7 bytes more for every row, and compaction would make its entries stale.

So a cold read still moves a head and one or two whole groups, and its time is the store's.

## The result at a34308e

In the full storm a wake takes 10.9 ms and the baseline's 11.0, which is no gain: page servers fell from 5.3 to 4.9 ms and the catalog from 3.2 to 2.7, and computes rose from 2.1 to 2.6. At 1,500 wakes a second it was 7.3 and 8.3 ms in two runs, and the baseline's 8.1.
The highest rate that holds one second did not rise. At a mean of 1,750 the peak needs 26 cores for the nodes alone, on a machine that also runs the store and the generator.

## The compute's part

**Problem.** At a34308e a one-row wake cost the compute about 3 ms, where the engine needs 0.1 ms to open a connection on 30 tables and read a row, in a loop on one thread.

**The floor.** That loop has everything in the core's cache, and a wake has nothing. A wake that reads needs about ten messages in and ten out: the request and its answer, three log nodes, the catalog, and the page server.
Each arrives alone, and from the profile we put a send or a wake-up at 30 to 60 µs on these virtual machines. So this protocol's floor is estimated at 1 ms between storms, and falls towards 0.3 ms only as messages share their wake-ups.
The page server's floor, apart from the store's bytes, is a call for each wait for the store and a dozen pages to expand: about 0.3 ms.

**How we knew.** `perf record -g` on a build with frame pointers, during `capacity --trials 0`, and the same with the tracepoints of system calls, to count them by caller. Threads slept about 70 times for each wake.

| what was there | share of the compute | what was done |
| --- | --- | --- |
| the watchdog, which looked five times after every message | 11 to 14% | a timer that the leader sets and clears |
| a scout for every wake, with its own connection, schema and timers | 19%, and part of the wake-ups | none for one row; kept for the next request |
| twelve calls to the page server, one for each page | about half of all messages | routes |
| the real connection and its schema | 8% | nothing |

**The watchdog.** It must notice within a millisecond or two that a thread is inside one long task, so it polled, and went on for 5 ms after the pool fell quiet. It now waits on a `timerfd`, which the leader sets as it leaves the sockets and clears when it is back.
A busy pool never clears it, since one ring each millisecond costs less than two system calls for each message. Sleeps fell from 70 to 39 a wake. Gateways and log nodes have the same executor.
We also tried clearing it until sixteen waits in a row were short, and setting it for 5 ms on the threads for wakes ("Ring the watchdog's alarm less often"). By then a wake took 18 sleeps, and these gave 15 and 16 apart and 17 together, which is noise. They were removed.

**Routes.** The VFS sees page numbers and never a key, and no public call gives SQLite's cursor. So a statement on a connection that has lately missed pages is also prepared as `EXPLAIN`, which costs 1 to 4% of the compute. Its bytecode names each tree, the registers of each key, and their collations.
The request for a missed page carries that key, and the page server goes on down while it has the pages at hand, from an index into its table too. It never waits before it replies, so a scout that needs the same root isn't held up.
The compute keeps an unasked page only if it knows that the page hasn't changed between the image's position and the snapshot's.

| other ways to save those calls | why not built |
| --- | --- |
| send all the pages that travel with the head | they are up to 2 MB, and each costs about a tenth of a call to expand and copy |
| send every child of a page that has few | it saves one level, and only at a root |
| descend by the clues, which are guessed from the text | they have no order of columns, no collation and no tree |

The same bytecode shows when a statement reads one row by a unique key. A scout can only follow such a statement, so none is started, and no timer is set for one.

One trap: SQLite rolls a transaction back if memory runs out while it merely lists a program. The statement then fails as it would have in its own step, and doesn't go on outside the transaction.

### What each gains

Milliseconds of CPU for a wake by key or by index, at 200 a second, on six cores of an idle 32-core EPYC virtual machine whose other cores ran two more benchmarks. Three runs each, in turn.
The rows below the second are that build with one change turned off by a patch.

| | compute | page server | log nodes |
| --- | --- | --- | --- |
| a34308e | 3.02, 2.78, 3.60 | 5.15, 3.99, 5.17 | 1.00, 0.88, 1.19 |
| with these, the read scheduler and the new store client | 2.19, 2.60, 2.27 | 3.12, 3.03, 2.67 | 0.78, 0.93, 0.82 |
| without routes | 2.46, 2.80, 2.54 | 2.81, 3.24, 2.84 | 0.80, 0.91, 0.80 |
| with a scout for one row | 2.72, 3.28, 2.94 | 3.48, 3.06, 3.33 | 0.77, 0.99, 0.86 |
| with the watchdog polling | 2.39, 2.93, 2.36 | 3.94, 3.21, 2.61 | 1.03, 1.25, 1.00 |

So by itself the missing scout saves the compute 0.5 to 0.7 ms, routes 0.2 to 0.3, and the watchdog 0.1 to 0.3, with 0.2 to 0.3 more on the log nodes. What routes save the page server is lost in its noise.
A wake that writes fell only from 4.3, 4.3 and 4.7 ms to 3.8, 4.2 and 4.0, since it still has a scout, which is 28% of it. The waits did not change: a p99 of 512 to 520 ms, against 519 to 523.

Commits did not pay for the timer. Sixteen clients made 14,865, 13,282 and 14,831 a second with it, and 13,812, 13,825 and 13,993 with the polling. At 500 a second the median was 1.28, 1.58 and 1.11 ms, against 1.17, 1.59 and 1.51.

**Kept scouts.** A cold application sends a dozen requests in a row, and each opened a scout. That was 7% of a wake with 12 tables, and grows with the schema. A database's scout now waits for its next request, in 32 MiB that all databases share.
A test shows that later scouts read no page of the schema. Its gain in a session has not been timed.

**Wrong guess.** We expected routes to gain the most, since they take away two thirds of the calls. Calls that follow each other at once find their threads and code still warm, and are far cheaper than the first.

### Weighed, and not built

The first two were later [solved in another way](shared-connections.md).

- **A pool of blank connections.** Opening one without its schema is 7% of what is left, mostly misses of the cache, and one from a pool would be just as cold. Passing used ones between databases would put tenants' isolation at stake for that.
- **Sharing a parsed schema, or parsing part of one.** SQLite has no way to share one outside its shared cache, which needs one file. Hiding rows of `sqlite_schema` from it would be safe for a scout alone. So every wake still parses its whole schema, at about 3 µs a table.
- **Fresh memory.** The kernel clearing it is 4 to 9% of the compute and a quarter of the page server in these runs, all of it while heaps grow. With `--cache-mb 96`, which fills at once, the page server's share fell from 27% to 1.5%. So a short benchmark overstates a running server's cost by a quarter. Touching the cache's memory at the start would make an idle server hold it all.
- **The suspend** is 0.15 to 0.4 ms of the compute, and was left alone.

The compute's goal was a third, and it reached about three quarters. The rest of its profile is flat: the connection and its schema are 14%, and over 40% is sending, receiving and waking threads.
