# A vector index that grows from empty

Frameworks create their index on an empty table, so it has no clusters. A million rows took 47 to 58 ms, where the goal is 50. In one case an index also took 11.2% of its vectors' bytes, where the goal is 10%.
Clustering as it grows was not built: [the objections](vector-clusters.md#where-the-centres-live) stand, and a profile put half of the time in two loose loops.

## The scan

The vectors are WordNet's glosses, inserted into an empty index. The machine's load was 40 to 60, and these are single runs.

| change | warm p50 in ms, at 100,000 rows | at a million |
| --- | --- | --- |
| before | 8.2 | 46 |
| one loop finds an entry and counts its bits, with AVX-512 spelled out; preloading two leaves ahead; 16 lookups together | 7.0 | 39 |
| no call in that loop, a whole number as the cosine's bar, and interior pages preloaded | 6.2 | 31 |

The parts of a row weren't timed apart. Run one after the other, old and new took 7.2 and 4.4 ms, and 41 and 27 ms, with the same answers to 200 queries.
The compiler had spent most of each count on shuffles. A safe loop that broadcasts each word took 5.7 ns for 384 dimensions, and the intrinsics 2.8.
The wrong guess was that the scan only waited for memory: after the first change it still ran about 190 instructions for each entry.

## Generated vectors

The quiet machine had generated vectors: 117,459 rows, each 0.8 of one of 5,000 normal topics plus normal noise, with coordinate `i` scaled by `exp(-i / 250)` and then rotated. Rows of a topic have a cosine of about 0.39.

| three runs each, alternately | 100,000 rows | a million |
| --- | --- | --- |
| before | 10.3 to 11.5 | 73 to 86 |
| after | 9.9 to 10.7 | 73 to 79 |

**That shows no gain, and misses both goals:** 50 ms, and half of libSQL's 12.7. The data explains at least the smaller size, since the busy machine took 8.4 to 9.2 ms before and 7.7 to 7.9 after.
With so low a bar, signs rule out fewer rows, and the full estimate of the others takes more time than the loop that was tuned. The million was not profiled, and nobody checked that the quiet machine has AVX-512.
The next step is to test the second bit inside that loop, with no square root.

## The size

SQLite merges a leaf only when it is under a third full, so deleting half of the rows freed nothing. A patch raises that to two thirds, for vector indexes alone.

| half of the rows replaced | before | after |
| --- | --- | --- |
| 234,918 in clusters, by new subjects | 11.2% | 9.1% |

No other threshold was tried, and the cost to a delete was not measured. A build with `SQLITE_DEBUG` passed 2,400 random transactions, with two page sizes, entries of up to 1,500 bytes, `auto_vacuum` and `WITHOUT ROWID`.
