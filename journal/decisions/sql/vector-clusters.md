# Vector clusters, and the slowest cold searches

A warm search of a million rows took 51 ms, and a fully cold one of 100,000 had a p99 of 1.40 s. The goals were 50 ms and 1.2 s.
The data is [as before](vector-search.md). The machine's load was 25 to 110 on 32 cores, which about doubles warm times.

## The cold tail

The guess was a second batch of rows. But 15 searches of 100 took over a second, and only one in 100 has such a batch. Their traces showed reads that the search *before* had left in flight.

Near rows often have near keys. Read-ahead took their neighbouring interior pages for a scan, and asked for 30 more groups. Those were still on their way at the next eviction, and a transfer that lands after an eviction empties the database's cache again. So the next wake fetched its head two or three times.
A search's own reads no longer feed read-ahead. That a late transfer evicts what a later wake has fetched is unchanged.

The rows' round also moved more than half of the scheduler's window, beyond which reads aren't hedged. So the first batch allows for less luck, and a few long shots no longer get a batch of their own:

| luck, long shots left out | recall | second batches, of 200 | rows fetched, p50 and p99 | second batches in "one cap" |
| --- | --- | --- | --- | --- |
| 1.6, 0 (before) | 0.9985 | 2 | 33, 93 | 4 |
| 1.0, 10 | 0.998 | 0 | 27, 79 | 36 |
| 0.6, 0 | 0.9985 | 33 | 24, 64 | 118 |
| **0.6, 10** | 0.9975 | 1 | 23, 64 | 97 |
| 0, 10 | 0.995 | 9 | 19, 52 | 170 |

"One cap" pays with second batches, but its median search fetches 158 rows where it fetched 355.
With both changes, the slowest of 100 cold searches went from 1,254 to 946 ms, and the median stayed (743, 758). They weren't timed apart. A later run of 200 had a p99 of 920 ms.
Three rounds remain. Two would need the catalog's row to name the index's ranges, and every wake would then pay for them.

## The scan

At 100,000 rows, a warm search took 15 to 18 ms. A quarter of that was calls into `Zip::new` and its like: the `optimized` profile has no link-time optimization, even within a crate.

| change | p50 in ms |
| --- | --- |
| one unit of code for the vector crate, no read-ahead, and no asking for pages until one is missed | 9.5 to 10.7 |
| a leaf's entries in one call, 512 bits at a time, with the count of words as a constant | 7.0 |

A million rows then took 47 to 58 ms under a load of 90. Over a quarter of that is the page cache's two lookups for each leaf, which wait for memory.

## Where the centres live

| option | why not |
| --- | --- |
| tables of their own, with clusters that split as they grow | SQLite computes an entry again to delete it, so the function would have to read tables, in replays, `VACUUM` and checks on plain connections too |
| rebuild the index in the insert that doubles it | that insert would hold the lock for seconds |
| new centres only for rows above some rowid, which moves no entry | an index's expression can't name a rowid that has no column, as Mastra's hasn't |
| clusters in a compute's memory | they don't help a cold search, and every machine would have to arrive at the same ones |
| **in the index's definition, chosen by `CREATE INDEX`** | an index that grows from empty is scanned until someone creates it again. It was chosen all the same, since no write path changes |

Only the last was built. The share of the true ten nearest in the clusters that are read, from NumPy on 117,459 rows:

| centres | a sixteenth read | an eighth | a quarter |
| --- | --- | --- | --- |
| 256, of two bits | 0.941 | 0.970 | 0.987 |
| 512, of two bits | 0.956 | 0.974 | 0.991 |
| **512, of one bit** | 0.935 | 0.971 | 0.990 |
| 1,024, of one bit | 0.965 | 0.983 | 0.993 |

A sample of 100 rows for each centre, in place of 32, gained 0.001 at a quarter. The centres travel with every head and are decoded by every insert, so the 25 KB of 512 won over the 50 KB of 1,024.
A rule that chose rows by their own distance from their centre reached 0.984 with 17% of them, but it needs a first answer to work from, and so a round more for every cold search.

## Keeping the recall

- **Rows on new subjects.** Shifted glosses have a cosine of at most 0.2 with their nearest centre (p99), and real ones at least 0.28 (p1). So a row that is further off than 98% of the sample goes to a cluster that every search reads.
  Replacing half of the rows so left a recall of 0.9915. It also left the old clusters' pages half empty, since SQLite merges pages only at a third, and the index took 11.2% where the goal is 10%. [A later patch](vector-scan.md#the-size) mended that.
- **Odd queries.** A second pass reads more clusters when the tenth row is distant. With a fixed margin of 2 deviations, shifted queries had a recall of 0.956. With a margin that grows as the cosine falls they have 0.985, and real ones 0.9915 either way.
- **Data without clusters.** `CREATE INDEX` tries 512 searches in its sample. They read 27% of the glosses, 90% of noise and all of "one cap", so only the first gets clusters.

## Where clusters are used

| rows | scan | clusters |
| --- | --- | --- |
| 117,459 real ones, with no database: recall, and the quickest search | 0.9975, 1.3 ms | 0.9915, 1.1 ms (it passes over the other entries one by one) |
| a million, warm p50 | 47 to 58 ms | 16 to 22 ms |
| a million, fully cold p50 | 1,240 ms | 908 ms |
| a million, `CREATE INDEX` | 18 s | 40 s, from a colder cache |

The line is at 200,000 rows. There a scan's 22 MB nears the 32 MB up to which reads are hedged, and below it clusters would give up recall for a few milliseconds. L2 indexes are always scanned: clusters by direction say little about rows of different lengths.

## libSQL

Its index with the default options was built to 75,000 rows, or 6.3 GB. A search took 12 to 13 ms at every size from 10,000 rows on, and it took about 100 inserts a second.
With `compress_neighbors=float8` and `max_neighbors=20`, 100,000 rows took 1.2 GB and 3.2 ms, at a recall of 0.986. In its own process, that is quicker than our 5.5 to 7 ms over HTTP.
