# Loading through SQL, with indexes in place

## The problem

A bulk load of one table ran at 124 MB/s, but 1 GiB of the storm's `shop` rows took over 290 s. So no storm had met a large database that was written through SQL.

The load commits once for each megabyte: 2,200 rows, each with two random index keys. That changes about 5,000 leaves, or 20 MB of pages. Plain SQLite pays for those too. With a WAL and real syncs it loads 9 MB/s,
and 20 MB/s in memory, so 124 was never the floor. But the page server's counters showed records of 15 MB for each megabyte, after LZ4, and there were two cliffs.

| past | what happened | now |
| --- | --- | --- |
| 16 MiB of changed pages | The write buffer went to disk, which forgot the old images, so every page was logged whole | It stays in memory up to 128 MiB. A record of that load is 3.5 MB |
| 48 MiB | The commit went through the store, and the compute emptied its cache of the database. The next one fetched every index page again | The test is 48 MiB of *differences*. A commit through the store leaves its pages in the cache, if they fit in half |

The rollback journal also made three system calls a page once it was on disk. Its appends are now gathered.

256 MiB of `shop`, three runs each on an idle machine: 10.2 to 12.0 MB/s before (ee53e23), 16.8 to 17.5 after (ff9c658), and 8.0 to 9.0 for plain SQLite. The first cliff comes only part of the way through so small a load.

## What didn't help, and what was left

- **Calling the scout after 64 short faults.** With a cache of half the indexes' size, the load ran at 11.5 MB/s without it and 11.4 with it. Probably a transaction's first fault, which waits for the page server to apply the last commit, calls the scout anyway. Removed.
- **The tool's JSON** was a suspect. Its largest function was 0.5% of the compute's profile.
- **Larger transactions** help both alike. At 16 MiB, in memory, Tidewell loaded 33 MB/s and plain SQLite 31. The storm keeps to 1 MiB, which leaves more differences above each group and is the harder case for a wake.
- What remains on the compute is spread thin: copies 10%, LZ4 7%, differences 6%, and about 20% in the kernel, largely for fresh memory. A journal that holds references to cached pages, instead of copies, was thought about and not built.
- A copy of a database takes a call for each pack. An import's are 1 GiB, but a checkpoint's are 8 MiB, so 50 GiB of `wiki` had 585.

## What 50 GiB showed

`wiki` has wide rows, so it loads at 45 to 75 MB/s. The other schemas have 80 to 140 million rows at that size, and indexes many times the compute's cache, so they [need a bulk load](#small-rows-in-bulk).
A load of `sensors`, whose table itself takes rows at random places, was stopped at 1.3 GiB for want of room. It had made 10 GB of log and uploaded 43 GB, and garbage outlives its use by 105 s while a database is awake.

**The page server peaked at 2,152 MiB**, over the goal of 2 GiB. Its checkpoints fell behind, so it held its whole budget of records beside a full cache. Now the cache gives up as much as the records take beyond half their budget.
Checkpoints also expanded every new page again, on one thread, to see whether it was a branch page. They now look before compressing it.

**That was the wrong cause.** The next load kept up, with 930 MB in the cache and the records together, and still peaked at 2,239 MiB. The process had 123 threads, and the allocator keeps a heap for each. Ninety seconds of writes to a cold copy, side by side:

| the page server | threads | peak MiB | commits |
| --- | --- | --- | --- |
| as it was | 268 | 2,884 | 1,621 |
| with at most 8 threads for blocking work | 30 | 1,614 | 1,685 |
| with the allocator purging at once, and no huge pages | 221 | 1,538 | 723 |

It now has at most 12, and a third load peaked at 1,796 MiB.

**A suspend answered 503** whenever a survey or a checkpoint outlasted the gateway's 20 s. Answering 200 early was the other choice, but a copy made next would have no signposts, and each of its copies would want a survey of its own.
So the gateway asks the page server whether it is getting anywhere, and holds the call while it is.

**The first storm collapsed**: p50 of 7 s at 400 wakes a second on 12 cores, with 32 requests and 16 MB for each. One wake alone took two rounds and 3 MB, so the layout was sound. The head is 2.6 MB, and 2 MB of that is the table, since overflow pages fill 100,000 buckets.
Once wakes slowed, heads pushed each other and their groups out of the cache between two reads, and were fetched again.

A large head now waits for room. I took the first collapse for a fixed limit, but the same binary later got through that storm with a p99 of 1.4 s, so the busy machine had set it off. To compare the two, the cache was cut to 192 MiB:

| two page servers, once each | by key, p50 / p99 ms | requests, MB for each wake | finished a second |
| --- | --- | --- | --- |
| 200 wakes a second, no line | 1,059 / 2,867 | 31.4, 10.7 | 164 |
| the same, with the line | 629 / 1,353 | 14.6, 3.5 | 179 |
| 125 a second, no line | 341 / 634 | 14.0, 3.5 | 121 |
| the same, with the line | 340 / 592 | 14.0, 3.4 | 117 |

The line then had room for three quarters of the cache. With the default cache and 400 wakes a second that made p99 worse, 1,550 ms against 984, so it now has room for the whole.
A smaller table of buckets would attack the cause, and needs a new format. It was not built.

## Small rows, in bulk

`storm --through-sql --bulk` sends the rows in key order, 8 MiB a transaction, then runs `CREATE INDEX`, and leaves the last 16 MiB to commits of a megabyte. Rows still come from the client, so that one function gives both them and the right answers.
Each load ran once, with the store's latency lifted and the cluster's folders in memory. `chat` was not tried.

| | `shop`, at 8135f6d, on a very busy machine | `sensors`, with the first two fixes below, on 4 cores |
| --- | --- | --- |
| size, rows | 51.2 GiB, 114 million | 47.4 GiB, 136 million. Sorted rows fill their pages |
| the sorted rows | 432 s | 307 s |
| the indexes | 565, 150 and 551 s | 229 and 37 s |
| the last 16 commits | 395 s, with 368,000 GETs | 365 s, with 466,000 |
| uploaded | 41 GB | 42 GB |
| peak MiB: page server, compute, gateway | **3,197**, 1,740, 355 | 1,494, 1,466, 259 |

No limit on statements, memory or scratch disk was met. Building the largest index took 13 GB of scratch, twice its size. Three things were wrong.

**A scan spent 29% of the page server's CPU in finding a leaf's leader.** It searched the children of 64 leaders one by one, and read-ahead keeps the right one near the end. They are now sorted.

**One commit of 2,200 rows took the page server to 3.2 GB.** The scout asked for its 5,000 index leaves, and each brought a group of up to a megabyte, all at once. A snapshot now has at most 96 MiB on its way, which a scan's 48 groups fit in.
One limit for the whole server was the other choice, but wakes would then queue behind such a commit.

**A suspend could leave stacks five blocks deep.** Each of those commits set off a checkpoint, so the last head held no records and counted as settled. Every copy that wrote or learned then merged the same stacks for itself, in 277 GETs and 80 MB.
In a storm that was 1.2 GB/s, and page servers of 3.5 GB. I first blamed the wake set, since the 5 MB of the merge's pack looked like a larger head. A head whose checkpoint left deep stacks is now unsettled. Only the server that made it knows, so a crash just then leaves them deep until the next write.
For the storms below, the template was settled by one more write, and was not loaded again.

Two page servers, on 12 cores of the busy machine. Each row is three runs on the same copies, in ms, with the median p50 and every p99:

| wakes a second | by key | by index | transaction | join | requests, MB |
| --- | --- | --- | --- | --- | --- |
| `shop`, 150 | 304 / 574, 538, 530 | 372 / 703, 549, 553 | 377 / 740, 671, 634 | 851 / 1,061, 1,039, 1,064 | 9.8, 3.5 |
| `sensors` with deep stacks, 150 | 1,757 / 4,547, 831, 12,091 | 2,449 / 4,686, 1,140, 12,198 | 1,721 / 4,260, 848, 11,067 | 849 / 1,169, 1,065, 1,320 | 15.2, 6.9 |
| `sensors`, 150 | 1,122 / 709, 3,041, 4,211 | 1,663 / 980, 3,527, 4,612 | 1,090 / 658, 3,115, 3,920 | 835 / 1,233, 1,150, 1,162 | 13.3, 5.4 |
| `sensors`, 100 | 387 / 686, 567, 609 | 504 / 836, 814, 884 | 414 / 647, 607, 653 | 829 / 1,285, 1,084, 1,397 | 15.6, 4.8 |

### What was left

- **`sensors` misses at 150 wakes a second.** One wake alone takes two rounds by key and three by index. But its head is 4.2 MB, so two page servers' lines have room for about 370 wakes, and the peak is 300 a second. That is the likely cause; it was not traced.
- **A batch of random inserts into a cold database of this size is slow.** With the store's usual latency, 200 rows in four statements went one fault at a time. The client gave up after 43 s, and by the page server's activity they took about 95. With 2,200 rows the scout fetched about 1,500 groups and then stopped, and the batch had not ended after 100 s.
  The likely cause, by reading: a bulk load leaves every page full, so an insert splits branch pages too, and the scout's made-up leaf in place of a neighbouring branch page ends the statement.
  [The scout's timer](../wakes/joins.md#the-scout-went-blind), found afterwards, fits the stop at least as well. This batch was not timed again.
- Even with no latency such a commit takes about 20 s, since it reads nearly every group of the index for one leaf of each. Reading a lone leaf by its range would cost a round more, and was not built.
- `sensors` lay in 3,000 packs, so a copy took 17 s at the usual latency.
