# Where a writer's time goes when the cluster is short of CPU

**Problem.** With the whole cluster and its clients on one core, the [fault run](../code/fault-run.md#the-starved-run) failed `Progress`. Nothing was wrong or lost, but some database's
writers all got `SQLITE_BUSY` for two minutes. The first round below mended several causes, and not the failure. [The second](#the-second-round) made the run pass.

**How we looked.** Throwaway builds logged each hold of a write lock, each page that its holder missed, and a sample of fetches at both ends. Every run is
`taskset -c N tidewell-faults run --seed 4234026092 --seconds 600 --power-loss`, with the checker of 8135f6d and release builds without LTO, on a core that ran nothing else.

## One core is overloaded, whatever is done

It commits 40 to 70 transactions a second, of the 400 requests a second that are offered beside the surges. The lab's clients and proxies take a fifth of it.
A fetch takes 100 to 450 ms on average, though the page server finds the median page in under a millisecond: its workers wait 50 ms for the core each time, and the proxies are always behind.
Lock holders spent 97% of their time waiting, and under 0.1% running SQL. So what matters is how many fetches a write makes one after another, and what else the page server must do.

| found | evidence | now |
| --- | --- | --- |
| Long readers emptied the compute's cache | Changes held back for old snapshots took 8 MB or more of an 8 MB cache, in half of one compute's samples. The limit was 8 MiB for each database | They get a quarter of a full cache, between them |
| Pages that were asked for ahead were dropped before their turn, and never asked for again | Neighbouring pages missed one by one, 2 s each, just after their region had been fetched. An old snapshot's were never kept at all | A snapshot keeps up to 4 MiB of them, and all together 64 MiB |
| Replacing long rows missed three pages a row, one at a time | Holds of 20 to 80 s were mostly such misses, within a few megabytes of each other. The scout doesn't foresee them | A second miss in a region fetches the region, if a writer waits or after 32 misses. A test's 256 such rows took 769 trips for as many pages, and now take 23 for 1,202 if one waits, and 53 if not |
| Each wake of a tiny database made a call for each page | A stampede has 200 of them | One call brings the first 128 KiB, which came with the head |
| A page server fetched the same blocks again and again | One read 3.2 GB from the store while its disk cache held 16 MB. Half of the bytes in a sample were repeats. The count that opens the disk cache is lost with its snapshot | What is fetched twice goes to disk |
| Requests for an awake database ran on the threads for wakes, if their gateway had no route | Fetches from those threads took up to twice as long | They run on the commit threads |
| A line of 24 to several hundred writers moved at one a second or less | Each waited 30 s, and most then failed | Once it has shown that pace, it admits 20 s of writers and refuses the rest at once |

Another run, with CPU to spare, had an old snapshot that took 100 ms a page. The records between two checkpoints are about 32 MB, which a page server's cache of 16 MB never admits, so by our reading
each call loaded them all. The last four such entries now stay beside the cache. A test counts the requests, and that run wasn't repeated.

## The runs

| nodes | result |
| --- | --- |
| 8135f6d, and the same with tracing | **failed** at 399 s, and at 164 s |
| the quarter, one call for tiny databases, and regions | **failed** at 707 s, on a full read |
| the same without scouts in line | **failed** at 464 s |
| with the disk cache, and regions that grow | **failed** at 584 s, on a full read |
| with pages kept ahead | **failed** at 633 s |
| with the commit threads, and a first limit on lines | held |
| the same, with a slightly different limit | **failed** at 296 s: one database committed nothing for about 100 s |
| with a limit that lasts until the line is empty | held, twice |
| the same changes, merged with the day's others, while storms ran on other cores | **failed** twice, at 196 s and 336 s |

Seven other runs were stopped unchecked within 7 minutes, to make room for a later build. These are single runs of something that varies much, so they don't show what each change is worth.
A holder's waits for pages still have no bound, and with the limit on lines three runs of six failed. So the causes above are mended, and the failure is not. When it does, `Contents` and `Positions` may fail too, over one write with no entry: by its time it is the probe that was cut off.

On d8b5796, with the checker that records every probe, seeds 4234026092, 4234026093 and 4234026094 all **failed** `Progress`, at 331, 522 and 589 s, and no other check. Each had one core, which it shared at times with a build and the tests.
So the missing entries were the checker's, as far as three runs show, and the stall on one core remains.

**Wrong guesses.**

- That a long statement loses its time by giving way to other tasks. That was 0.5% of the holders' time.
- That niceness is the whole cause. Without it fetches took about 220 ms, and writers still timed out.
- That scouts are. They took up to twice the CPU of the real SQL, since each opens a connection and parses the schema, but without them a database still went 60 s without a commit.
- That a short wait shows a line to have recovered. It is also short when those ahead give up, and the line then filled again.

## The page server's other queues

- **Reads of the disk cache** shared 12 threads with checkpoints, first come first served. They now have 8 of their own. Moving the checkpoints instead would have needed a pool for the whole process, in a library that other roles use.
- **Turns at the store** went by weight alone, and a deletion weighs nothing. One in eight now goes to whoever has waited longest.
- **A checkpoint's copy of its branch pages' children** is four bytes for each page below them, so it was left.

## The second round

The [scheduler](../wakes/read-scheduler.md) put a lock holder's reads of the store first, and all three seeds still failed. A trace of each hold, miss and reply showed why: the page server found the median page in under
a millisecond, and the fetch took 450 ms. The wait was for the core, and nothing ordered that.

| found | evidence | now |
| --- | --- | --- |
| A page server's niceness inverted priorities | Its workers waited 28 ms for each turn on the core, and a compute's 7 ms. A request took 364 ms to reach it, and 101 ms without niceness. When the computes got busier, fetches took 2 to 6 s | It keeps `SCHED_BATCH`, and has its full share |
| A line's pages left the cache between one writer and the next | About half of a busy database's misses were of pages that it had missed before, some within one transaction | While writers wait, and for 3 s after, up to 16 MiB of the database's pages are charged to a reserve of 32 MiB, and stay. Holders' misses fell from 29 a second to 11 with niceness, and from 43 to 14 without |
| A holder queued among its own readers and scouts | From the code: after each 200 µs it waited for one of two seats, behind up to 256 scouts | While a writer waits for it, it needs no seat, and its slice is a quarter of its last wait for a thread, up to 4 ms. The runs showed no gain from this alone |
| Queries ran on after their clients had timed out | One database's first read was sent again for 650 s. Each try went on fetching, and a full read of 3 MB beside them took over 45 s | The gateway tells the compute, which stops a pipeline that holds only queries |
| An integrity check followed overflow chains a page at a time | Those tries made as many single fetches as prefetches | It fetches regions, as a writer does. A test's scattered chains take 22 trips, and 195 without |
| Dials fed on themselves | After every connection was broken, the lab's proxies needed more than 3 s to pass on the greetings. Each node then dialed again, and the lab had 500 threads at work on dead connections | Messages still fail after 3 s, but the handshake goes on for 30 s, and the next link takes it over |

The reserve is half of the 64 MiB that snapshots could keep ahead, so a compute's bound on memory is as it was. Beside this run's cache of 8 MB it is large, and beside the default it is 3%.
The proxies' work on a new connection grows with all the sockets on the machine, and there were 40,000 when that run failed.

### The runs

Each had a core to itself, on a machine whose other cores were overloaded. The first row's build is the usual release, and the rest are without LTO. Rows marked * had a network namespace of their own, to keep others' sockets
out of the proxies' way. The rows from the second to the seventh had tracing. The checker was that of the same day's commits, with no change for this work.

| nodes | 4234026092 | 4234026093 | 4234026094 |
| --- | --- | --- | --- |
| with the scheduler (d5b6ad8) | **failed** at 514 s | **failed** at 204 s, on dials | **failed** at 429 s |
| the same * | **failed** at 358 s | stopped at 407 s | |
| the same with no niceness anywhere * | stopped at 407 s | stopped at 407 s | |
| with the reserve * | **failed** at 266 s | **failed** at 533 s | stopped at 655 s |
| with the reserve, and page servers at the usual priority * | held | held | held |
| with `SCHED_BATCH` on those, urgent holders and lasting handshakes * | held | **failed** at 651 s, on a full read | held |
| the same with one thread for each executor * | held | **failed** at 645 s, on the same read | held |
| with queries that stop, and regions for integrity checks * | held | held | held |
| the same, beside the machine's other sockets | held | held | held |
| merged with the day's changes to wakes and layers (73887a0) | held, twice | held, twice | held, twice |

The six runs with queries that stop acknowledged 24,825 to 35,306 commits, and the longest time from a heal to the next episode was 74 s. In the merged six, those were 21,703 to 32,666, and 97 s.
Three more runs were stopped within two minutes, since the tracing itself crashed page servers. These are single runs of something that varies much, and only the reserve and the niceness were tried apart.
The reserve alone failed: by our reading it left the computes more to do, and so starved the page servers further. The runs without niceness alone took up to 82 s to recover, and were stopped for a later build.

**Not kept.** One thread for each executor changed nothing. The watchdog takes a thread that has waited 20 ms for the core to be stuck, and starts another, so as many were runnable as before.

**Not built.**

- A bound on a hold. It would fail a large cold write whenever another writer came, and on every try.
- Giving up the lock at a miss, and running the request again once its pages have come. It doubles the CPU of just those writes, and can't help a transaction of several requests. Holds of about 10 s with no miss, which we take to be those, were common once the misses had fallen.
- A second set of threads on the page server, for lock holders alone. Their reads wait for loads and for the log, which the nice threads would still have run.

**The price.** That niceness was [added](../wakes/hot-spots.md#overload-again) for commits that share four cores with a storm of five times their capacity, where it took their p99 from over 80 ms to 32. The wakes' own threads and
`SCHED_BATCH` came later, and stay. That case has not been measured again.
