# Hot writers whose indexes outgrow memory: leaves first, the fill, and a disk cache on the compute

**Problem.** A hot writer adds 5,700 rows a second, and each goes to a random one of the 250,000 leaves that a UUID index has at 8 GiB. Ten such writers need 57,000 leaves a second out of 10 GB, and a compute had 1 GB for pages.
Each miss was found under the write lock, and cost a call to the page server. The writers' leaves also went through the clock that all databases share, which then turned every few seconds and dropped the neighbours' pages.

## The design

1. **Leaves first.** Before a request queues for the lock, the compute works out which leaves its writes will need, and gathers them in one batch.
2. **The fill.** A database that keeps missing also gets the siblings of its missed leaves. The page server has just read their group, so they will never be cheaper.
3. **The disk cache.** Such a database has a *shelf*: a nameless file for the pages that memory can't hold. A page that changes isn't written again at once. Its differences wait in memory.
4. **The clock** takes from databases with shelves first, since a miss costs them a read of the local disk and costs others a trip to the store.

## Invariants

1. Leaves first and the fill only bring pages into the cache. They change no answer, and a request waits for them only for a bounded time.
2. A shelf holds only committed pages. Each has the position since which it has been right, and is right from there to `merged`. So it answers for a page at a position only within that range.
3. Every merged change to a page either adds a difference to its copy on the shelf, or removes that copy. No other path changes a cached page.
4. A page that comes back is checked against a checksum in memory. A failed, damaged, late or full disk gives a miss, and never an error or a longer wait than its time limit.
5. No lock is held during I/O, and no commit waits for a write.
6. A shelf's file has no name, and its index is only in memory. So nothing outlives the process, and no other database ever has its blocks.
7. A page that leaves both memory and the shelf raises `dropped_since`, as before.
8. The index and the differences count against `--cache-mb`, and take under half of it. The pages that wait to be written take at most an eighth more.
9. A fill is paid for by misses, so it fetches at most a fixed multiple of what the database has missed. It takes only free room.

| what | does to it |
| --- | --- |
| a restore | The versions jump, which replaces the whole `Resident`, and the shelf is part of that. A read that is under way still gives the version that it was asked for, and the cache refuses it as outdated |
| a large transaction | Its pages are forgotten one by one in memory and on the shelf, or else it jumps as a restore does |
| a fail-over | The new compute starts with nothing. The old one's shelf has only committed pages, and passes to a later stay only under the rule for memory: the same history, the same position, and the store's word still good |
| an erasure or an eviction | The `Resident` is dropped. The file is closed within about a second, and the file system frees its blocks. A sleeping database that only goes to the trash keeps its file for up to five minutes |
| a token | Nothing. Leaves first runs after the request is admitted, only for requests that may write, and its trials run on the scout's connection, which can't commit |
| a budget | Trials use the scout's budget. Fills are background reads, which a wake's reads pass on the page server, and a compute has about 32 MiB of them under way. The shelves shrink as others fill the disk, by the rule for tiers |

## Result

These are the first version's figures. [The next change](starting-hot-writers.md) removed the wait for the fill.

Each row is **one run**, at 8 GiB, without link-time optimization, on an otherwise idle 32-core AMD EPYC virtual machine. The nodes had twelve cores and one disk, the compute 1 GB of cache, and the page server its default memory and a tier of 20 GB.
The runs are short, and ended without the check from cold. Each commit's count of changed rows was checked. The later commit also has that day's changes to the page server, so its gains there aren't all from this design.

| | first 15 s, p99 | then: seconds, MB/s, p99 | compute and page server, ms a MB | read from tier and store, for each byte | uploaded; PUTs a MB |
| --- | --- | --- | --- | --- | --- |
| four, 937884c9 | 2.4 s | 8, 8.0, 61 ms | 147 and 391 | 212 | 3.22; 0.97 |
| four, 851f4478, beside 100 neighbours | **6.1 s** | 12, 8.0, 107 ms | 132 and 42 | 1.7 | 1.97; 1.00 |
| ten, 851f4478 | **32 s** | 90, 21.8, **27 s** | 183 and 93 | 7.5 | 2.08; 0.30 |
| one, 937884c9 | 0.86 s | | | | |
| one with updates, deletes and 50 rows a statement, 851f4478 | 1.5 s | 6, 2.0, 109 ms | 122 and 20 | 0.16 | |

After a fail-over the four had a p99 of 5.5 s. Their neighbours' p99 was 16 ms alone, and 80 ms beside them, in the 12 s just after the fill. The compute's disk was read for 10 to 12 bytes of each byte of rows, and written for 1.9 to 3.9.

So once the fill has ended, the goals for CPU and for reads are met by four writers. **The goals for a cold start, for the neighbours and for ten writers are missed, and on an idle machine with a large tier four writers start more slowly than before.**
The ten fell 30 s behind during their fill, and were still catching up at the end, so their steady state is unmeasured. So are 50 GiB, five minutes, and fat link-time optimization.

## The table's last leaf

At first only keys led to leaves, so a row with no rowid left its table's right edge to the lock's holder, which read it a level at a time. The scout had fetched that edge beside the indexes' leaves.
So a cold batch of 199 inserts took 11 trips to the store, where its test allows 10: four to gather, two for that edge, and five for pages of the index that splits needed. The edge is now gathered too, once for each table.
The first guess, that a complete gather kept the scout from the neighbours of full leaves, was wrong: those are gathered, and only the scout in line is left out.

## Three fills

The first two ran on a machine with a load average of 60, with a tier of 2 GB, so they can't be compared with the table above. There, at a load of about 30 and with a tier of 3 GB, 937884c9 carried 2.2 of the 8 MB/s, and had a p99 of 38 s from cold.

| fill | four writers |
| --- | --- |
| It starts if the compute has room for another call, and is skipped otherwise. It is speculative | It was under half done after 40 s, and the writers got 3.9 MB/s. The misses took the page server's CPU and link from it |
| Every group that is read whole joins a queue, in the background class | It ended after about 40 s, with a p99 of 15.5 s from cold. The tier was read for 23 GB, about fifteen times the indexes, probably since groups left the page server's memory before their turn |
| Misses in further groups wait while 3,072 have been read and not filled | The table above |

**A wrong guess, probably.** The third was designed from the second's figures, which came from a starved machine. It ties the first commits to the speed of the fill, which must move 1 GB for each writer over one connection and onto one disk.
On an idle machine, misses alone are served quickly enough. The second was never run there. That is the next thing to try: in `gather.rs`, leave out `turn_to_read_groups`.
A request also stops gathering after 4 s, and its scout then reads groups outside any turn, which may be why ten writers took so long. Neither was isolated.

## The roofline of a cold start

On the busy machine the disk took appends at 845 MB/s. It read a page in 15 µs in a batch of 185, for 3.5 µs of CPU, and in 390 µs alone. So ten writers' 10 GB take 12 s to write, and their 57,000 reads a second are near that disk's limit.
Sending and shelving pages still compressed would halve both the bytes on the link and those writes. It wasn't built.

## Options that were only weighed

| option | why not |
| --- | --- |
| Write each changed page back | 230 MB/s for ten writers |
| The kernel's cache for the file | A log's sync on the same file system would wait for its dirty pages, and it hides memory from `--cache-mb` |
| io_uring | Containers' default profiles refuse it |
| One file for all databases | An erasure would have to wipe scattered slots |
| A trial run for an insert of many rows | It costs as much as the real run. Its text is taken apart instead, and one row's program gives the routes |

A second reader found no stale page, by reading or [on real processes](../../measurements/hot-writers-tested.md), but the fill noted no reliance on the objects that it read. That is fixed.
