# A cold join

## The problem

A 20-row join with a text key took 3,394 / 4,977 ms (p50 / p99) at 50 GiB, against a limit of 1,500, and read 54 MB. At 1 to 3 GiB its p99 was 1,106 ms, and the aim is a second.
We knew that the scout fetched all 40 matching rows for `LIMIT 20`. We believed that some second fault was adding rounds.

## Counting rounds

With the store's latency fixed at 100 ms, and a line printed for each fault, pass and request, one such join took 599 ms:

| from, ms | round | requests | KB each |
| --- | --- | --- | --- |
| 4 | the head | 1 | 2,460 |
| 133 | the owner's index | 1 | 300 |
| 239 | the rows | 40 | 390 |
| 345 | the index of the text key | 40 | 150 |
| 449 | the related rows | about 25 | 840 |

That is five rounds, and none is spare. **Wrong guesses:**

- *The scout runs out of time, and the rest goes one page at a time.* It used 6 ms here, and under 100 of its 250 ms in every join of a storm.
- *Upper pages that the wake set lacks add a round.* The join's three trees had theirs.

What remained was bytes. On 12 cores, 8 joins a second took 968 / 1,379 ms, and 60 a second took 5,583 / 11,887. At that rate the peak is over 6 GB/s. Once page servers fell behind, a join read 73 MB instead of 51, and 92 on a starved machine.
With the bytes nearly halved, up to a third of a page server's time still went to the kernel, which was clearing fresh memory for the emptied cache. Telling the allocator never to give memory back gave p99s of 1,283 and 1,513 ms against 1,799 and 1,561.
That is within the noise, and would cost an idle server its whole cache, so it was left [until later](#what-made-the-tail). An earlier run's 1,715 ms at 8 joins a second, on another machine, was never reproduced.

## Stopping at the limit

| option | verdict |
| --- | --- |
| Made-up rows that join, copied from a real leaf, so that SQLite reaches its own limit | A made-up index leaf would have to hold the key sought, which the VFS never sees. Not built |
| Parse `LIMIT` from the text, and stop after so many misses | `ORDER BY` through a sorter needs every row, and would get them a few at a time. And twenty rows that wait for six groups count as six. Not built |
| Read the limit from the bytecode, and count descents | Built |

`EXPLAIN` shows whether the counter follows the output directly, and whether any test can drop a row. It is run once, and only for a query that misses four pages at once, so a point read pays nothing.
To see each descent, the scout turns SQLite's page cache off for that query. Finding out that twenty rows were too few costs a whole chain of rounds, so a query with a test tries twice its limit, and each row that is known to be dropped adds four.

## Small tables early

Twenty lookups in a table of seven groups need nearly all of them, so they need not wait for the rows that name them. The bytecode lists the trees to come, and one is fetched whole if the lookups are likely to need half of it anyway.
That takes a round out of the joins at 1 to 3 GiB.

The first version changed nothing for the text key: 800 / 1,093 ms against 816 / 1,070. A leader that came with the wake set doesn't bring its group, so the scout asks for a leaf too, and it chose the first. One group still came late; the start of the file
is in the wake set as well, and the middle leaf is now asked for. And the bound was as many groups as rows, which the table at 3 GiB just passed.

## Smaller things

- Two misses in neighbouring children of an index were taken for a scan, and ended the pass. Of twenty random lookups among 37 children, that is likelier than not. It now takes three in a row.
- A pass waited 3 ms after each arrival, and each level takes two passes. Passes are now only kept 3 ms apart.
- Decoded interior pages are kept from one pass to the next. Decoding and searching them had been a fifth of a compute's time.

## Not built: part of a group

A join at 50 GiB still reads 30 MB for 60 leaves. But a block's slots say where a page is, and its leader says which leaf is wanted, so reading just that leaf takes another round at each of three levels.
Guessing the leaf's place from its rowid would need a new block format, with the leader first and a seal for each part. It would do nothing for indexes, and with 40 guesses in a join, one wrong guess in 4,000 would set the p99.

Hedging stays too. A round of twenty waits for its slowest, so it gains more than a lone request does, and a large loser is cut off before its bytes.

## Results

p50 / p99 in ms. At 50 GiB, on idle machines of 32 cores, before (once) and at 464475e (`chat` is the median of three runs):

| schema | before | after | MB after |
| --- | --- | --- | --- |
| `chat` | 3,394 / 4,977 | 985 / 1,244 | 30 |
| `shop` | | 766 / 1,012 | 21 |
| `sensors` | 707 / 1,022 | 710 / 990 | 17 |
| `wiki` | 757 / 1,747 | 600 / 791 | 19 |

For `chat` the store alone allows 870 / 1,128, so under a second needs a round fewer, and we know no way to that.

At 1 and 3 GiB, in turn on 12 cores of a busy machine, the p99 of 200 joins went from 1,437, 1,057 and 1,479 ms to 1,144, 900 and 936. A join's requests went from 96 to 64, and its MB from 29 to 19.
Point wakes didn't change: 2.71 ms of a compute's CPU before, 2.65 after, as medians of three.

A fifth schema was written afterwards, with SQLite itself: 1.2 GB of visits, patients in a `WITHOUT ROWID` table, doctors and clinics. Each query ran on 40 cold copies, in one run, and gave the same rows with both builds.

| query | before: p50 / max, MB | after |
| --- | --- | --- |
| a doctor's latest 20 of 80 visits, with their patients | 730 / 1,018, 35 | 734 / 927, 11 |
| the same with a filter that drops a tenth | 788 / 940, 34 | 757 / 1,002, 27 |
| 20 neighbouring visits, joined to three tables | 719 / 1,027, 8 | 635 / 949, 8 |
| six patients' visits by `IN (SELECT ..)`, joined to two tables | 843 / 1,154, 11 | 801 / 984, 10 |

## One good set of runs was not enough

At 464475e the 50 GiB `chat` join had a p99 of 1,244 ms, and 1,252 at worst. Taken again, in turn with f078e31 on a quiet machine, it had 1,545, 1,217 and 1,520, and f078e31 had 1,315, 1,701 and 1,821. The medians of the waits
were all within 971 to 1,005. So the limit of 1.5 s was not held at 60 such joins a second.

## What made the tail

**Wrong guess.** We took it for bytes. A join costs about 95 ms of CPU: 42 on the page server, 35 on the compute and 16 in the stand-in store. Receiving, copying and checking its 30 MB are 11 ms of that,
and expanding pages is under 1. The rest of the page server's share is spread over 126 requests and 60 new connections, and most of the compute's is the scout's passes. Even the peak needs only 12 cores.

So we logged every read of the store, on 8 to 12 cores of a busy virtual machine, where one build's CPU varied by a third from run to run. In the bad runs some reads stalled for 100 to 600 ms,
the page server took that for congestion, and up to a seventh of the reads went unhedged. Two things lay behind it.

**Lessons came all at once.** Every eighth wake of a database uploads a head, so that its wake set learns. Each run wakes nearly every database, so their counts move in step: a new folder has no lessons, and its next runs have hundreds.
A fleet that wakes on the hour would do the same. At 50 GiB a lesson rebuilds and uploads 2.5 MB, after fetching much of it again. A server now allows them 4 MiB a second, and drops the rest.
On 12 cores, with the wakes that are due forced either way:

| wakes due for a lesson | runs | join's p99, ms | by key, p50 ms | page server's CPU for a wake, ms | MB for a join |
| --- | --- | --- | --- | --- | --- |
| none | 1 | 1,434 | 507 | 6.6 | 30.4 |
| all, with no allowance | 2 | 1,758, 2,363 | 2,761, 3,830 | 19, 22 | 35.6, once |
| all, with the allowance | 4 | 1,258, 1,500, 1,708, 2,312 | 390 to 835 | 6.2 to 7.7 | about 30 |

Staggering the count by database was not built: an eighth of every storm's wakes would then give lessons, with no bound.

**Memory went back to the kernel and came again.** The allocator returned what had been free for 4 s. On this kind of virtual machine the host takes such memory too, and getting it back cost about 3 ns a byte, in stalls of up to 50 ms that hold up
a thread's other tasks. We had tried never returning it, and called the gain noise. A page server now returns it after 40 s. With the allowance in both:

| memory is returned after | page faults for a join | page server's kernel time for a join, ms | join's p99 on 12 cores, ms | with 150 joins on 8 cores |
| --- | --- | --- | --- | --- |
| 4 s | 87 to 112 | 22 to 28 | the four runs above | 1,288, 2,220, 3,396 |
| 40 s | 9 to 11 | 20 to 25 | 1,263, 1,285, 1,303, 1,478, 1,506 | 1,228, 1,258, 1,272 |

The 12-core runs set that for every role, and three of the five followed half the storm. On 8 cores it was the page server alone, as it is now, and the last two pairs followed a storm that had overloaded it.
Its peak memory was 1.3 GB either way, short of overload. A server's first storm still pays for the memory of its cache, about 3 s of CPU.
Some runs in both rows had the Reno patch below, and a profiler was attached for the 1,758, the 2,312 and the first 1,258.
With both changes, all 300 joins on 8 contended cores had p99s of 1,277, 1,531 and 1,842 ms, which is too few cores to judge the limit by.

At 1 GiB a wake took 10.0, 7.4 and 8.4 ms of CPU before both changes, and 10.0, 7.6 and 6.4 after. A cold scan read 130 and 115 MB/s before, and 131 and 144 after.

| also tried, as temporary patches | result | verdict |
| --- | --- | --- |
| 256 KB for each connection's buffer, instead of 64 | 54 ms of the page server for a join, against 50, once | no gain |
| The scout's passes up to 9 ms apart while many pages are on their way | 32 ms of the compute, against 37, once | it delays each of about ten steps, to save CPU that wasn't short |
| Reno instead of the machine's BBR on the stand-in's sockets, since over loopback the reader pays for pacing | the page server's kernel time over its own: 0.73 to 0.82, against 0.86 to 0.97, in three pairs | 4% of a join, and only with the stand-in, which was left as it was |

Smaller groups and a new block format were not built, since bytes are an eighth of the cost.

**Not fixed.** On 8 contended cores, 400 wakes a second of 50 GiB databases are too many. Wakes then outlast the 1.5 s for which a large head keeps its room, and more are let in while the first still hold their snapshots.
A wake read up to 8 MB instead of 3.3, and a page server reached 3.9 GB, or 3.0 with memory returned after 4 s. Keeping the room for 10 s held it to 1.8 GB in two runs, which were too noisy to say what that costs.

## The scout went blind

Both changes were real gains, and neither was the tail's main cause. On 32 idle cores the join still had p99s of 1,224, 1,742 and 1,686 ms, with half of the cores idle at the peak.

| tried | join's p99, ms | verdict |
| --- | --- | --- |
| 6,000 MB of cache on page servers | 1,290, 1,214 | it pointed at eviction, and only hid the fault |
| the same on computes | 1,693 | no gain |
| keeping a large snapshot cached for 40 ms after its last read | 1,986, 1,603 | **wrong guess**: snapshots weren't being evicted. Not committed |

Listing each slow join's requests showed that all were normal for about 700 ms, and then went one at a time, many for groups that had been fetched once already. Listing the scout's passes beside them showed why.
Its total stood at exactly 50 ms of CPU, and every later pass found nothing. The limit on one pass was being compared with the fiber's clock, which includes the earlier passes. So the rule that lets a scout go on past 250 ms had never been reached.
A join's scout needs a little under 50 ms, and one in thirty passed that. It then read its last leaves one by one, from a cache that turned over meanwhile.

With each pass timed from its own start (d8b5796), five runs had 1,185, 1,209, 1,228, 1,206 and 1,201 ms, where the store alone allows 1,128. The join as a second query went from 1,529 to 2,808 ms down to about 1,200.
Earlier we had checked the scout's time against its 250 ms, and called it innocent. Averages and profiles never showed this; the requests of the ten slowest joins did, in minutes.
