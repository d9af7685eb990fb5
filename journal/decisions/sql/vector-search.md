# Vector search

## The problem

A Mastra agent forgot everything, with no error, and LangChain failed: both send libSQL's vector SQL. libSQL's own index is a graph that takes 80 KB for a vector of 384 dimensions
and reads in dependent hops, each of which would be a round of the store here.

All figures are for WordNet's glosses under all-MiniLM-L6-v2, ten nearest, 200 queries. The machine's load was 40 to 130 on 32 cores, so times are rough. Those of the crate are from an optimized build.

## Where the index lives

It is an ordinary expression index whose function returns a code. SQLite then does transactions, partial indexes, `REINDEX` and `integrity_check`, and no write path changed.

The function can't know which index calls it, yet it must refuse a vector of the wrong length, and must still give today's bytes when a later release has a better code.
So `CREATE INDEX` is rewritten to carry one more option, with the format, the type and the metric. Triggers would have shown in users' schemas, and a table of metadata can't be read from the function.
Without the option the function returns its argument, as libSQL's does.

## Distances

The plan was a library of vector instructions. But sums in lanes round otherwise than libSQL's, and an imported index or generated column may hold a distance, which would then disagree with its table.
So sums go from first to last, at 0.26 µs for 384 dimensions, and 10,000 random cases equal libSQL's to the bit. A search takes about 20 such distances, so only its count of bits uses vector instructions.
The comparison found two faults in libSQL that aren't copied: `vector8` leaves its padding uninitialized, and `vector_extract` prints stale memory for a blob of a wrong length.

## How many rows to recheck

A fixed number is right only for data like the sample. Each estimate has a known deviation, so a search reads on until no other row is within some deviations of the tenth best true distance.
"One cap" adds a common vector of length 2 to 50,000 rows, as some models do. "Noise" is 50,000 normal vectors under L2.

| bits, deviations | glosses: recall, rows read at p50 and p99 | one cap | noise |
| --- | --- | --- | --- |
| 1, 1.5 | 0.986; 33, 104 | 0.982; 711, 12,607 | 0.966; 811, 1,203 |
| 1, 1.9 | 0.994; 43, 155 | 0.999; 1,883, 20,640 | 0.990; 1,379, 1,991 |
| 1, 2.3 | 0.999; 60, 221 | | |
| **2, 1.8** | 0.999; 21, 47 | 0.999; 150, 1,202 | 0.989; 128, 232 |
| 2, 2.3 | 0.9995; 24, 63 | 1.000; 263, 2,143 | 0.997; 205, 344 |

One bit was built first, for its size of under 5%. The wrong guess was that rows are cheap once they are fetched together. Each brings its whole group of 1.2 MB, so a cold search moved 61 to 121 MB,
which is past the scheduler's resting window, and took four to six rounds. With two bits it moves 33 to 54 MB, of which the index is 11. The scan reads the signs first, and costs the same 1.5 ms for 117,000 codes.

The first rotation had four Hadamard transforms. Its errors were up to 1.38 times as large as predicted, for vectors that use 20 of 960 coordinates. With six they are within 4%, and a test holds that.

### Rows that share their error

The deviations treat each row's error as its own, but near-duplicates have nearly one code, and so one error. Each case below is 1,500 groups of 512 rows, with a search for the ten nearest in each.
Coordinates lie within the spread of a centre in the unit cube. A search is bad if its tenth row isn't among the true 21 nearest.

| dimensions, metric, spread of the rows and of the query | bad searches | if a row that is nearer than its bound widens the search by twice that |
| --- | --- | --- |
| 2, L2, 0.002 and 0.002; 3, L2, 0.05 and 0.05; 128, cosine, 0.01 and 0.01 | 0 | |
| 128, cosine, 0.02 and 0.5 | 4 | 0 |
| 64, cosine, 0.02 and 1.5 | 19 | 14 |
| 2, L2, 0.02 and 1 | 12 | 1 |

The guess was that queries within a group would fail, as for the places of one town, and they don't. Distant ones do, though recall stays above 0.98.
The widening wasn't kept: it leaves the worst case, and on the glosses it gave 4 of 200 searches a second batch, where 2 had one. [The mean of the errors](../../bugs/0.3.0/bug-near-duplicates-are-missed-together.md) did better.

## Reading the index

| finding | change |
| --- | --- |
| For a `WITHOUT ROWID` table, SQLite looks up each entry's row even if the index has the expression: 2,680 trips for a cold search of 10,000 rows | Entries are read from the pages. A write transaction can't, since SQLite may hold newer pages, so it codes the rows again in their own order |
| A tree's right edge comes with the head, so its leaves were asked for a round after the others' groups | They are asked for first: three rounds, not four |
| A million entries in scattered pages took 46 ms in the order of a fresh index, and 98 to 114 ms in that of random inserts, nearly all of it waiting for memory | Touching the next page first gave 26 to 47 ms. Prefetching a part of it with each cell gave 19 to 31 ms, and was kept |

The last row is from a copy of the scan's loop on made-up pages. Through a cluster of unoptimized nodes at 100,000 rows, before that change, a warm search took 22 ms, and a fully cold one 0.79 s at p50 and 1.47 s at p99.
At a million rows (the glosses again, with their coordinates shifted) those were 229 ms, and 1.6 s at p50 of ten. A profile put most of the warm time in calls that a release build inlines, but no release build was timed.
That cluster took 6,300 inserts a second. libSQL, in the same hour, took 74 inserts a second, 121 ms to scan, and 9 ms to search a graph of only 3,000 rows.

A search's own statements first ran on rusqlite, which panics on a column's name that isn't UTF-8, and when SQLite has no memory to hand over a text. An imported file could end a compute either way, so they now have a wrapper that gives errors.
`INDEXED BY` fails with "no query solution" for a condition that SQLite simplifies in a query but not in an index, such as `v IS NOT NULL` on a `NOT NULL` column. Such an index's rows are coded again and sorted, which gives the same order.

## Clusters were modelled, and not built

They were [built later](vector-clusters.md). Of the true ten nearest, this share lies in the clusters that are read, out of 256, in a NumPy model on 117,000 rows:

| clusters read | trained centres (share of rows read) | random directions, which need no training |
| --- | --- | --- |
| 16 | 0.941 (7%) | 0.612 (9%) |
| 32 | 0.975 (13%) | 0.771 (17%) |
| 64 | 0.989 (25%) | 0.894 (31%) |
| 128 | 0.996 (50%) | 0.982 (56%) |

So only trained centres pay, by about four times at a recall of 0.99. They would have to stand in the index's definition, and frameworks create their index on an empty table, so something would have to rebuild it as it grows.
That is the next step for a cold search of a million rows, whose index is 110 MB. A second format can name its centres in its option, and start each entry with its cluster, which makes a cluster one range of the tree.

## Exports

libSQL can't use or keep these trees, and plain SQLite couldn't write to their tables. Dropping the indexes would lose them on a round trip, and writing libSQL's graph would make the file fifty times as large.
So an export drops them and lists their statements in a table, which an import reads.
