# Ten hot writers, and where their CPU still goes

This follows [the second round](hot-writers.md#the-second-round), which left ten writers unable to keep up, and all three goals for CPU missed.

## Result

Release builds on an idle 32-core AMD EPYC virtual machine, three runs of each in turn. Three clusters ran side by side on one disk, each with one compute and one page server. Each cell has the median and the range.

| CPU ms for each MB | 3674eee | now | ratio | goal |
| --- | --- | --- | --- | --- |
| indexed rows | 206 (196 to 215) | 135 (134 to 144) | 0.66 | 0.6: **missed** |
| with half of each index cached | 325 (316 to 355) | 236 (229 to 245) | 0.73 | 0.75: met, narrowly |
| blobs | 37.1 (35.8 to 39.0) | 28.9 (27.9 to 30.0) | 0.78 | 0.7: **missed** |
| bytes uploaded for each byte of indexed rows | 2.97 (2.69 to 2.99) | 2.17 (2.11 to 2.28) | | 2.4: met |

| medians, 3674eee and now | compute | page server | log nodes | gateway | catalog |
| --- | --- | --- | --- | --- | --- |
| indexed rows | 96.9, 67.3 | 73.1, 35.1 | 19.1, 18.4 | 9.6, 8.3 | 7.9, 8.5 |
| half cached | 151, 112 | 140, 88.2 | 18.7, 18.3 | 9.4, 8.2 | 8.0, 8.7 |
| blobs | 11.8, 9.5 | 9.9, 4.8 | 8.1, 7.8 | 4.5, 4.2 | 2.9, 2.7 |

```sh
tidewell-load --tidewell BINARY --up "--computes 1 --page-servers 1 --node-option page=--disk-cache-mb=2000" \
    hot --flat-out 0 --wakes 0 --warm-up 25 --seconds 50
# half cached: add --node-option compute=--cache-mb=360 to --up
# blobs: --rows blobs --databases 24 --warm-up 38 --seconds 22
```

The catalog and the log nodes together now cost what they did at 3674eee. They had cost about 45 ms a second more.

A commit's p50 went from 9.7 ms to 8.0 for rows, and from 11.8 to 11.0 for blobs. **The blobs' p99 was worse in two runs of three:** 63, 18 and 75 ms, against 20 to 22.
The cause wasn't isolated. Three disk tiers shared the log nodes' disk, which [is known](../wakes/disk-tier.md) to do that, but the larger uploads below could too.

## Ten writers

Ten writers of 1 GiB each, on one page server with its default memory. Each row is one run. The first two had a load average of 50 to 110, and only 300 MB of disk tier.

| | compute's cache | upload lag, p50 and most | downloaded | uploaded | commit p99 |
| --- | --- | --- | --- | --- | --- |
| before | 3 GB | 15 s, 36 s | 4.95 | 2.44 | 545 ms |
| with the first three changes below | 2.2 GB | 2.3 s, 6.5 s | 14.3 | 2.27 | **17 s** |
| with all, on the idle machine, with the default tier, for 90 s | 4 GB | 4.0 s, 12.6 s | 0 | 2.16 | 15.5 ms |

In the last run the page server peaked at 1,920 MB of its 2,013, and the lag was the same in both halves. It is longer than in the second because uploads are three times as large. The old code wasn't run in that setting.

At first, records stood at their limit of 500 MB, because checkpoints were slow and only two or three may run at once.

| cause | change |
| --- | --- |
| Placing pages needs each changed interior page, and the store gives that only with its leaves. So each checkpoint read the whole random index | A checkpoint leaves its interior pages to the next. Logging them as images would have added about 0.5 bytes for each |
| New table pages pushed the indexes out of the cache | It takes only the last 4 MiB of what a checkpoint appends |
| Chunks of records took nearly half of the tier's allowance for uploads | They pass it by |
| The pages that move when a group splits were read in a row, so each group took a round | 16 groups are read at once. In a test, 15 rounds became 4 |

**The second row is a limit that remains.** Its compute was too small for the indexes, which grow quickly as an import's full leaves split. It missed 167 pages a MB, and with no tier to speak of, nearly every commit waited for the store.
With the compute's default of 1 GB, before these changes, it missed 2,200 pages a MB, and the writers got a third of their rate. In all those runs the page server's cache was at its least, 335 MB.
Warm-ups had fetched 300 to 440 MB, and keep what the tier refuses for ten minutes.
**That wait is the store's latency, and no hang.** Two databases each had 60 MB of random keys, with 8 MB of cache on the compute and 16 on the page server. Each commit added 50 keys, and each cell is of 12 commits in one run.

| the store's latency | 25 ms | 100 ms | 400 ms |
| --- | --- | --- | --- |
| median and longest commit with no tier, ms | 210, 240 | 370, 570 | 1,270, 2,080 |
| with a tier of 2,000 MB | 60, 150 | 50, 60 | 40, 60 |

No commit failed, and the counts of rows and integrity checks were right from cold. The run of ten writers wasn't repeated with a large tier.

## CPU

The changes were measured together, so a gain by itself is a fall in the profile, on a loaded machine whose speed varied by a third.

| change | ms for each MB, before and after |
| --- | --- |
| Prefetch a cached page beside its count of references, the next old image while comparing, and the allocator's next block. Look a commit's pages up all together before merging them | the five functions that waited: 14.1, 6.7 (with the lookup that now does) |
| Don't tokenize a short `INSERT` that has no `SELECT` in it | 2.7, 0.3 |
| Don't try to compress the pages of a record that didn't compress | blobs: 0.5, 0. [Taken out again](#what-a-test-found) |
| Upload records 12 MiB at a time, not 4 | PUTs: 0.67, 0.51 |
| [Stamps share an entry](disk-stamps.md#one-entry-for-all). A message's answer acknowledges it, a short last piece goes with the one before, and a log node writes up to 256 KiB on the receiving thread | not seen apart, and less than was guessed |
| The page server reuses freed blocks, and doesn't copy a record again | not seen apart |

## The roofline

Doing each step once was estimated at 35 ms. That left out the processes that only pass bytes on. The log nodes, the gateway and the catalog take 35 ms by themselves at four writers, and 25 at ten.
For blobs they take 14.7 of the 26 that the goal allows. They woke about 4,000 times a second for 61 commits, at about 80 µs each on the loaded machine. A third of those wakes seem to be heartbeats and timers.

The ten writers took 118 ms in all. Their profile:

| role | ms | parts |
| --- | --- | --- |
| compute | 59 | copying, comparing and zeroing pages 12; SQLite 11; the kernel 7; the engine 7; finding pages 5; zstd 5; allocating 3 |
| page server | 34 | zstd, half; folding and laying out, a sixth |

The goal for rows needs 11 ms more, and that for blobs 3. What could give it, with estimates from the profiles:

| option | would save | why it wasn't built |
| --- | --- | --- |
| Compress each new page once, on the compute | about 7 | It moves as much again under the write lock, about 0.5 ms for each commit, and the log grows |
| LZ4 for records | about 5 | Uploads would rise by about 0.2, to their limit |
| A journal that refers to cached images; no zeroing before a read | about 2 each | Not tried |
| SQLite's cache drops written leaves first | about 1 | Another patch |
| Store a blob once | at most 2.4 of the page server's 4.8 | It needs blocks that point into chunks, and alone wouldn't reach the goal |

## What a test found

**Pages were stored uncompressed.** A record's writer calls it noise from 256 bytes and its middle 16 KiB, and the checkpoint then skipped all its pages. Twelve commits, each of a 600 KB blob and 2,000 like rows, stored 25.0 MB with their history, against 19.0 before.
With 800 KB blobs beside JSON rows it was 24.2 against 22.2. Each page is tried again, which gives back the 0.5 ms above. The first table was measured before that.

**Kept interior pages had no limit across databases.** Each could hold a quarter of its last checkpoint's records until its next. They now share a quarter of `--ingest-mb`, and count against the cache.
Counting them as records would have made checkpoints due that have nothing to fold. In the cache itself, they might not last from one checkpoint to the next.

The limit was found by reading, and the process's size is too noisy to show it. 24 databases wrote 29 MB of 900-byte keys each, in turn, on a page server with a budget of 96 MB and 32 cores.
It ended at 537 and 504 MB without the limit, and at 505 and 497 with it. Before any change in this file it ended at 400 and 403. That difference shows from the sixth database on, and its cause wasn't isolated.

**The blobs' p99 still has no known cause.** One cluster ran the blobs for 12 and then 22 s, on a machine and disk that other work shared. The load averages were about 110, 80, 20, 70 and 100.

| | commit p99, ms |
| --- | --- |
| 3674eee | 36, not run, 16, 33, 38 |
| now, with a tier of 2,000 MB | 67, 43, 21, 31, 45 |
| with a tier of 500 MB, which fills | 34 and 27, in the second and third rounds |
| with no tier | 39, 135, 40, 35, 25 |

So the tier isn't needed for a bad run. Nor is the new code: in a shorter pair of runs, 3674eee had 780 ms against 92.
The page server now writes 51 MB/s to its disk, where 3674eee's wrote nothing. Within one run, a log node's mean sync is 5 to 60% longer in the moments when the tier writes, which is under 1 ms.
With the larger uploads, the log nodes held 89 files against 40, and still recycled nearly all of them.

**What held.** Four databases at a time took about 2,600 random steps beside plain SQLite, on page servers with 8 MB for records: inserts, deletes, 46 vacuums, 88 rebuilt indexes and 84 restores.
One cluster had logs of 16 MiB, and the other's nodes were killed. Every export matched, and so did reads from cold. A stale interior page, when planted, failed its difference's checksum, and the checkpoint's next try read the store.

## The question for real machines

Does a storage machine carry ten realistic writers, with a commit p99 under 100 ms and uploads keeping up for five minutes? One machine has shown 15.5 ms for 90 s, with free packets and one disk under every role.
Three storage machines are the fewest that hold a log, so the run has 30 writers on three, each with a log node and a page server.

One run, at 0b05299 without link-time optimization. Each storage machine had eight cores. Three more such machines each ran a generator, a gateway and a compute with an 8 GB cache.
The hosts withheld 2 to 26% of the cores' time in the samples taken under load, and 56% on one compute's machine afterwards. Links were judged bad and good again throughout.

| on the three generators | |
| --- | --- |
| rows | 20 MB/s each, with no failure, and every commit read back from cold |
| upload lag in the second half, p50 and longest | 4.1 to 4.5 s, and 14 s |
| a storage machine's busy cores | 1.5 to 2.4, tunnels included |
| commit p50 | 16, 24 and 117 ms |
| commit p99 | 3.6, 4.9 and 3.2 s: **missed** |
| the first minute from cold, p99 | 35 s |

So the machines carry the bytes, and the wait is unsettled. The cause wasn't isolated. Besides the withheld time, there were 20 moves between page servers and 5 between computes, and a moved writer starts with a cold cache.
The next run should turn moves off, and check the withheld time first.

## Back to 4 MiB

With uploads of 12 MiB, a transaction of 7 MB waited two minutes for its upload. That made the test of refused heads fail about one time in four, since it waits just as long.
The larger size was also one suspect for the blobs' worse p99. So it is 4 MiB again, which gives up the saving in PUTs above. The CPU figures in this file were taken with 12.
