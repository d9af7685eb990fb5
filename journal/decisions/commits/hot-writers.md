# Hot writers: differences between pages

**Problem.** The only hot writer that had been measured sent five large blobs a commit. `tidewell-load hot` sends small rows to a table with a unique index on a random UUID. Each row
dirties a leaf of its own, and at a34308e each byte of rows became 10 on log disks and 10 in the store, for about ten times a blob's CPU.

Outside the next section, figures are single runs on a 32-core virtual machine with a load average of 40 to 200. The bytes repeat to a few percent. The CPU varies by a fifth, and much of it seems to be waiting for memory.

## Result

Medians of three runs of each commit, in turn, on an otherwise idle 32-core AMD EPYC virtual machine. Five clusters ran side by side on five to eight cores each, and shared one disk. Both builds lacked link-time optimization.
Costs were counted for 50 s (blobs for 25), which is only about two checkpoints. The later commit has other work in it too.

| for each MB or byte of rows | a34308e | 64660e7 | its range |
| --- | --- | --- | --- |
| CPU ms, three databases | 305 (compute 116, page servers 135, log nodes 35) | 201 (90, 72, 19) | 197 to 212 |
| the same with the final suspend | 344 | 255 | 254 to 258 |
| with half of each index cached | 545 | 340 | 335 to 350 |
| with updates and deletes | 284 | 204 | 199 to 206 |
| bytes on log disks | 10.4 | 2.53 | 2.53 |
| bytes uploaded | 10.7 | 3.07 | 2.97 to 3.16 |
| the same with the final suspend, which also pays for the warm-up's backlog | 11.4 | 4.11 | 3.92 to 4.32 |
| one database flat out, MB/s | 9.95 | 13.6 | 13.2 to 14.3 |
| commit p99 from 15 s after a cold start, ms | 27 | 21 | 19 to 22 |
| the same with updates and deletes, whose old rows come from the store | 157 | 159 | 119 to 162 |
| blobs, CPU ms | 26.9 | 28.5 | 28.1 to 29.0 |
| a cold read through the index afterwards: rounds, requests, MB | 2, 10.7, 1.8 | 2, 8, 2.3 | |

The goal was half of the CPU, and 15 ms for blobs. Neither was reached. A cold start was slow at a34308e only on a busy machine.

In the same runs one client's p50 for one-row commits went from 0.80 to 0.83 ms, and 256 clients on 500 databases from 31,000 commits a second to 30,000. Sixteen clients on one database fell from 9,450 to 8,030
(7,870 to 9,100), and from 4,890 for each core-second to 3,840. Which change did that has not been found.

## Where the bytes went

An insert shifts a leaf's array of cell pointers, and about one in sixteen makes SQLite rebalance three neighbours, which it also renumbers. Nearly unchanged pages then looked new, in the record and again in the next checkpoint.

| option | why, or why not |
| --- | --- |
| Log statements or rows | Page servers would have to run SQLite, and fetch pages to apply a record |
| Checkpoints so rare that the whole index is simply rewritten | Needs no new format, but the cost grows with the index, and so does the memory. Not built |
| Page servers make images as records arrive | They would fetch a page for each row. Not built |
| **A difference may copy from any earlier page** | Reading has to follow ranges from page to page |

Reading goes from the newest layer down, and follows only the ranges that are still unfilled. Replaying forwards is simpler, but each rebalance ties three pages together, so one page of a small, busy index would need all the others.
The same code folds records for a read or a checkpoint, reads a stack of blocks, and merges one.

The search takes each range that a page has *lost* only once. Otherwise a new leaf would borrow a repeated phrase from the leaf before, and that from its predecessor, in a chain as long as the log.

A block may copy only from its own stack, so a wake fetches what it did before. For the records in a settled head, the first rule was a checkpoint whenever any page borrows. The test that a small commit
after an import costs a wake no request failed, rightly. Now that happens only if a page's sources lie in different groups.

That left uploads at 4.5, where 3 was expected. A group is named by its interior page, and those are renumbered too: each time, about 270 leaves changed group, and were written again as images. Now the stack changes its name instead.

## What each change gained

One database for 120 s, for each MB or byte of rows. The last three rows ran side by side. The first is a shorter run, and its CPU can't be compared closely.

| | on log disks | uploaded | page servers' CPU ms | compute's |
| --- | --- | --- | --- | --- |
| a34308e | 9.8 | 10.7 | 123 | 159 |
| differences between pages, and zstd for records | 2.51 | 4.53 | 145 | 148 |
| stacks that change names, and the smaller changes below, with checkpoints held to about 50 MiB | 2.52 | 3.80 | 96 | 123 |
| checkpoints by cost, up to 112 MiB | 2.52 | 2.84 | 78 | 126 |

zstd and the differences were not measured apart. Nor were the smaller changes, which the noise would have hidden. By the profile:

| change | gain |
| --- | --- |
| A checkpoint no longer rebuilds rebalanced or renamed leaves just to look for chains, and compresses a difference only when it stores it | expanding zstd fell from 21 to 15 ms |
| Written pages reuse the buffers that they replace, all differences share one buffer, and a steady writer keeps SQLite's cache | the allocator fell from 13 to 9 ms |
| A journal reuses its thread's buffer, and commits of up to 2 MiB are encoded where they were made | not seen apart |

A checkpoint costs by the pages that it touches, so it now waits until the records weigh as much as those. The price is memory, and a longer replay. With half of the index cached, a page server was killed 45 s into a run, and no commit waited over 2.3 s.

**Failed: rewriting groups half as often while a database is busy** ("Rewrite a group half as often while its database is being written"). Uploads went from 2.84 to 2.76, and the CPU didn't fall: the upper blocks are merged once more instead.

## Misses

With half of the index cached, a batch missed a leaf for every second row, and each miss was a call of its own.

| | compute's CPU ms for each MB |
| --- | --- |
| a34308e | 482 |
| call the scout after a few misses (on a busier machine) | 635 |
| and follow the routes of a repeated `INSERT`, without running it | 294 |

The scout was worse than the misses: it ran each statement several times on an empty cache, and still asked for each page alone, with its route. A plain insert's keys are known from its bytecode, so its leaves are found by descending
cached interior pages, and asked for in one call. A full leaf brings its neighbours.

A miss also waited for the page server to apply the last commit, since a hot writer changes nearly all 256 of the buckets that say how new a page may be. But a page that the clock has dropped was not changed lately, and is now asked for as of then.

## Wrong guesses, and what is left

- Smaller records were expected to halve the page servers' CPU by themselves. They raised it, until checkpoints stopped rebuilding pages that they only had to look at.
- The first version of the benchmark ended each period with a suspend, and so counted a survey of the whole index as the cost of writing.
- The compute's profile is flat. A dirty page crosses memory seven times: into SQLite, into its journal, out again, and to be compared with its old image. Changing cached pages in place would save two or three of those, and would need another design of the cache.
- Blobs gained nothing. Their time is in the kernel and in copies, spread over seven sockets, with no part above a tenth. Their bytes are still uploaded twice, as records and as pages: by the profile, uploading once would save under a tenth of their CPU.
- Log nodes still sync for nearly every large append. Holding large appends back would have cost them milliseconds, for a gain only above some tens of hot writers on each node. Not built.

## The second round

Beside 3674eee, the goals were 0.6 of the CPU for indexed rows, 0.75 with half of each index cached, 0.7 for blobs, and 2.4 bytes uploaded.

Each pair ran side by side, once, without link-time optimization, with one compute and one page server, for 45 to 60 s (blobs for 20). The machine had 32 cores and a load average of 40 to 190, which makes every wake of a thread dear.
Each cell has 3674eee and then the new code, which also has that day's cuts to the cost of a request.

| | CPU ms for each MB | compute | page server | catalog and log nodes | uploaded |
| --- | --- | --- | --- | --- | --- |
| indexed rows, 4 writers | 217, 165 | 102, 84 | 78, 39 | 27, 32 | 3.06, 2.01 |
| the same, 3 writers | 232, 187 | 106, 88 | 75, 39 | 39, 48 | 2.94, 2.05 |
| with an index on (account, time), 2 writers | 344, 256 | 160, 125 | 116, 51 | 54, 67 | 3.63, 2.48 |
| half of each index cached, 2 writers | 372, 299 | 179, 142 | 139, 89 | 41, 56 | 2.85, 2.12 |
| blobs, 16 writers | 34.0, 32.2 | 10.4, 9.1 | 9.3, 6.7 | 10.3, 12.6 | 2.08, 2.19 |

So the uploads' goal is met, and **all three for CPU are missed**: 0.76 to 0.81, 0.80 and 0.95. The catalog and the log nodes cost more than before, by what looks like a fixed 45 ms a second. Log disks' stamps are the likely cause.

Afterwards the first row's file was 4% larger, and its stored bytes 6% fewer, history included. A cold read through the index took two rounds both ways, with 9.8 and 8.4 requests and 2.2 MB.

### Each change

Most were measured together, so a gain by itself is its share of the profile before.

| change | gain for each MB |
| --- | --- |
| no byte-by-byte scans of a request | 7 ms; 0.5 for blobs |
| [two-way splits](index-splits.md) of leaves, with the rest of this table | uploads from 3.01 to 2.62, and the page server from 65 ms to 41 |
| the same for interior pages | uploads from 2.62 to 1.78, and 41 ms to 36, in runs of 100 s that weren't side by side |
| a busy group fills its stack unmerged, and is rewritten at twice the waste; a difference is compressed once | not measured apart |
| CRC-64 for MD5, on a store that passes a trial | 4.5 ms; 3.1 for blobs |
| reading the log in batches of 448 KiB, not 256 | within the noise |

Rewriting less often had failed in the first round, because the upper blocks were merged instead. Now they aren't.
SeaweedFS 4.18 accepts any body with any CRC, so the trial is needed. CRC-32C would be a poor choice, since every piece ends in its own.

**Memory.** Records are now *packed* as they gather: new leaves are compressed then and not at the checkpoint, and a page's version takes 8 bytes of the index and not 48. So nothing has to spill.
Ten writers on 512 MiB each held 190 to 280 MB of the 640 MiB, and uploaded 1.99 bytes for each. Ten on 1 GiB each, with only 300 MB of disk tier and a load average of 227, did not keep up: their checkpoints downloaded 4.8 bytes for each byte, and ingest stood at its limit.

### What didn't pay

- **A dictionary for zstd's tables.** With `zstd -b1 -B4096` on such pages, a trained one compressed more slowly (205 MB/s against 265; 113 against 158 for an index), and expanded 7 to 20% faster. Other match lengths and table sizes were within the noise.
- **Not fetching a full leaf's neighbours** for a long batch. It fetched about a tenth fewer pages with half of the index cached, and the table above has that gain. But long entries are still balanced with their neighbours, and a cold batch of those took 53 trips instead of 10 at most. It was taken out again.
- **Zeroing, and the journal's copy,** were each about 0.5 ms in the profile, and were left.
- **Storing a blob once** was not built. It needs blocks that point into chunks of records, and could save at most half of the page server's 6.7 ms.

### What is left

The estimate for doing each step once is 35 ms. The compute has no part above a tenth, and mostly waits for memory. For each row it looks a leaf up, counts a reference, copies the leaf in and out, and compares it, and those misses are a third of its time.
Only a cache whose pages SQLite changes in place would remove them. Compressing each new page once, on the compute, should save about 5 ms more, for a new format of records.
For blobs, the gateway, the log nodes and the catalog are half of the cost, and most of that is in the kernel and in waking threads.

### Profile-guided builds

**Its gain has not been measured with this script;** a prototype gained 7% for hot writers. The one full run gained nothing: 182 ms against 176, and the same for small commits.
The script had passed its flags through two different `RUSTC_WORKSPACE_WRAPPER`s, to spare the dependencies a rebuild. A wrapper's path goes into every symbol's name, so no function matched its profile, and nothing said so.
It now uses `RUSTFLAGS`. On a toy workspace the counts then reach the second build.
