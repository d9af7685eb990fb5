# Laying pages out in tree order

## The problem

With a store that takes 50 to 300 ms, and two copies of each read in flight, the p99 of a wait is about 480 ms for two requests in series, 660 ms for three and 1 s for five.
So the goals are counts of rounds: two for a row by key, three through an index. The head takes one. Even with every upper branch page in the head, a descent still has to read a lowest branch page and then a leaf.

## Page order against tree order

Both are in the code, since a database with no `TreeShape` falls back to page order. `cargo run --release -p tidewell-layer-writer --example layouts` counts rounds on a paused clock, so the counts don't depend on the machine.
The database is 1 GB with one random index. "Written to" is after 40 checkpoints of 4,000 inserts and 4,000 updates each. Means of 300 cold reads, with one copy of each request, at commit f2d320a:

| layout | by key: rounds, requests, KiB | by index: rounds, requests, KiB | MiB written by the 40 checkpoints, with their log |
| --- | --- | --- | --- |
| page order, imported | 3.77, 3.8, 531 | 6.68, 6.7, 1015 | |
| page order, written to | 3.75, 8.7, 621 | 6.74, 17.1, 1171 | 976 |
| tree order, imported | 2.00, 2.0, 506 | 3.00, 3.0, 689 | |
| tree order, written to | 2.00, 3.8, 599 | 3.00, 6.4, 804 | 1106 |
| tree order, 16 KiB pages, imported | 2.00, 3.0, 974 | 3.00, 4.9, 1236 | |
| tree order, 16 KiB pages, written to | 2.00, 4.6, 1100 | 3.05, 8.1, 1381 | 1705 |

Page order is at a disadvantage here: without a shape it can't find the upper branch pages for its wake set either. With them it would take 3 and 5 rounds at worst.
Tree order reads no more bytes, because one large read replaces three of middling size, and it costs 13% more in writes. Larger pages save no round and cost half as much again in bytes read and written, so the default stays at 4 KiB.

A directory from keys to leaves in the head was not built. The VFS never sees a key, and at 50 GB the lowest branch level is about 100 MB. [Signposts](signposts.md) later took the third round out of a read through an index.

## What the first storm showed

5,000 wakes in 10 s, four schemas of 1 GiB, on a quiet machine with 32 cores. p50 / p99 in ms over all three kinds of request. Of three runs of each commit, one ran out of time and printed nothing.

| schema | lowest-level groups (15c12e2) | with stretches (e02d571) |
| --- | --- | --- |
| shop: dense rowids | 345 / 630, 344 / 648 | 339 / 638, 380 / 699 |
| wiki: rows that overflow | 446 / 781, 441 / 800 | 371 / 655, 403 / 733 |
| sensors: `WITHOUT ROWID` | 557 / 1055, 543 / 1069 | 561 / 1073, 593 / 1094 |

The second run on the right lost much CPU to the host's other tenants, as shop shows.

**Overflow pages** cost a round, since no branch page names them. Following overflow pointers would have put SQLite's cell format into the shape, and a leaf that changes group would have had to take its chains along.
But overflow pages are allocated beside their leaf. So a snapshot notes the stretch of the file where a group's leaves lie, and a wake fetches that stretch's buckets in the same round. Nothing moves, and a wrong guess costs only bytes: 0.06 MB more for the mean wake.

**The wrong guess** was that a lowest branch page has hundreds of children. A `WITHOUT ROWID` table keeps whole rows in its branch pages, so it has about 15. The level above the groups then overflowed the wake set, which was filled in page order and so lost even higher pages.
Cold scans of that table crawled too: 0.27 MB/s at 16 MiB. Now a group is the highest subtree under 2 MiB, and the wake set is filled from the top down. In the next storm, of 30,000 wakes, that schema took 351 / 643 ms beside 349 / 632 for shop.

## What it costs a writer

400 MiB of `shop` was loaded through SQL, a megabyte a commit, on a page server built to pass no shape and on the usual one, side by side on 12 cores. Medians of three such pairs, just after f77b7be:

| | page order | tree order |
| --- | --- | --- |
| MB of log | 1,435 | 1,432 |
| MB uploaded, and over the log | 2,809: 1.96 | 2,898: 2.02 |
| of those, by checkpoints | 1,373 | 1,466 |
| PUTs | 485 | 506 |
| GETs by checkpoints | 0 | 0 |
| the page server's CPU | 20.2 s | 23.4 s |
| every role's CPU | 71.0 s | 74.6 s |
| MB/s loaded | 13.5 | 13.2 |

So compaction writes 7% more and the page server works 16% longer, which is 5% of the whole. The likely reasons are that a split moves unchanged leaves to another group, and that each checkpoint reads the changed branch pages and writes directory sheets.
The bytes are within the spread between pairs; the page server's CPU was higher in all three.

## Smaller choices

- **Each page is compressed alone.** A wake expands a dozen pages, not a group of 400, and a merge moves untouched pages without expanding them. Larger frames would compress better; that was not measured.
- **The table of groups is searched in place.** At 50 GB it has tens of thousands of rows, and every wake loads it.
- **Nothing stored names its database.** A copy is then the store's own copy of every object, the head too. Otherwise 400,000 copies would need 400,000 heads of a few hundred KB.
- **A hedge's loser is cut off** if it is over 128 KiB. That costs a new connection and saves nearly half the bytes.
