# Where a writer's time goes when the cluster is short of CPU

**Problem.** With the whole cluster and its clients on one core, the [fault run](fault-run.md#the-starved-run) failed `Progress`. Nothing was wrong or lost, but some database's
writers all got `SQLITE_BUSY` for two minutes.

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
- That niceness is the cause. Without it fetches took about 220 ms, and writers still timed out.
- That scouts are. They took up to twice the CPU of the real SQL, since each opens a connection and parses the schema, but without them a database still went 60 s without a commit.
- That a short wait shows a line to have recovered. It is also short when those ahead give up, and the line then filled again.

Not tried: putting a lock holder's reads ahead of others' at the page server.

## The page server's other queues

- **Reads of the disk cache** shared 12 threads with checkpoints, first come first served. They now have 8 of their own. Moving the checkpoints instead would have needed a pool for the whole process, in a library that other roles use.
- **Turns at the store** went by weight alone, and a deletion weighs nothing. One in eight now goes to whoever has waited longest.
- **A checkpoint's copy of its branch pages' children** is four bytes for each page below them, so it was left.
