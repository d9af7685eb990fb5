# What a wake costs

**Problem.** A cold wake took 11.6 ms of CPU, half of it on the page server, and small machines finished 20 to 35 a second. These profiles are of 1 GiB databases, on a busy virtual machine.

**Wrong guesses.** We expected decompression and checksums to lead. Pages are compressed one by one, so expanding them is 2 to 4% of the page server, and checksums are 2%. Nothing is pushed to the compute that it didn't ask for.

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

## The result

In the full storm a wake takes 10.9 ms and the baseline's 11.0, which is no gain: page servers fell from 5.3 to 4.9 ms and the catalog from 3.2 to 2.7, and computes rose from 2.1 to 2.6. At 1,500 wakes a second it was 7.3 and 8.3 ms in two runs, and the baseline's 8.1.
The highest rate that holds one second did not rise. At a mean of 1,750 the peak needs 26 cores for the nodes alone, on a machine that also runs the store and the generator.
