# How large a head and a group should be

## The problem

At 50 GB a head was 3 to 4 MB. At 1 GB a one-row wake read 1.3 MB to use a dozen pages, and receiving bytes is most of a page server's CPU.

| imported, before this | outline | table | wake set | a table's group | an index's group |
| --- | --- | --- | --- | --- | --- |
| `shop`, 1 GiB | 0.4 KB | 17 KB | 77 KB | 665 KB | 151 KB |
| `sensors`, 1 GiB | 0.7 KB | 31 KB | 211 KB | 245 KB | 148 KB |
| `sensors`, 50 GiB | 43 KB | 1,572 KB | 1,690 KB | 160 KB | 144 KB |

So at 1 GB the head is a tenth of the bytes, and the table's group most of the rest.

## The head

**The table is packed.** Most blocks start where the last one ends, and groups are close in number, so a row takes 6.5 bytes instead of 16. That table of 98,000 rows is now 638 KB, and the head 2.4 MB instead of 3.3.
It is still searched in place, and is no longer checked row by row at each wake. Chains also left their buckets, so a table with overflow no longer has a row for every 512 KiB of its file.

**Storing the table and the upper pages apart costs rounds.** This was worked out for that `sensors` database:

| in the head | head | rounds by key | by index |
| --- | --- | --- | --- |
| the table, and each level of interior pages that fits in 2 MiB | 2.4 MB | 2 | 3 |
| the same without the index's last level, which is 1.2 MB | 1.2 MB | 2 | 4 |
| neither that nor the table | 0.5 MB | 3 | 5 or more |

A round takes 125 ms at the median and adds about 180 to the p99, and a megabyte takes 10 ms. And two rounds can't read much less: a table with a row of 6.5 bytes for each group, and one group, come to 0.66 MB at best for 17 GB of blocks.
So a calm server should fetch everything at once. One whose link is full should not, since there the bytes are what limits its wakes.

| design | verdict |
| --- | --- |
| parts in a pack, found through a small root | Always a round more, and four or five by index. Not built |
| the table as one piece beside the root | The same bytes, and the slower of two requests. Not built |
| signposts that name a group's bytes, so that no table is needed | Each compaction would make them stale, and rowids have none. Not built |
| parts of 64 KiB at the front of the head, fetched beside its end only while the window has room | Built |

The row gives the head's length, so its end and its front can be asked for together, and the catalog's format is unchanged. The row's checksum covers both, so for a large head the root's own checksum and the pieces' seals stand in for it.
Only the parts that a read needs are checked and decoded. In the test, with a table of 100,000 rows and 1.6 MB of upper pages:

| rounds, and KiB so far | the schema | an upper page | a leaf |
| --- | --- | --- | --- |
| with room | 1 | 1, the whole head | 2 |
| without | 1, 256 | 2, under 330 | 4, under 420 |

On a cluster, with `sensors` at 50 GiB, streamed, and 150 wakes a second. These are single runs on an idle machine of 32 cores, without link-time optimization:

| p50 / p99 ms | by key | by index | transaction | requests, MB for a wake | page server's CPU, ms |
| --- | --- | --- | --- | --- | --- |
| the parts beside the root | 478 / 756 | 564 / 882 | 409 / 715 | 14.6, 4.6 | 6.8 |
| each part only when it is needed | 1,005 / 1,578 | 1,334 / 1,930 | 952 / 1,565 | 26.7, 2.7 | 9.0 |

**Wrong guess.** We expected the second row to save most of the bytes and CPU. It saves 40% of the bytes, and its requests cost more CPU than those did. So it is only for a full link: the parts were first left out once the window was half full, and now only when they don't fit. That rule came after these runs.
The same database written through SQL has not been measured since a34308e. Its load needs over 30 GB of scratch space, which the machine didn't have.

A table of version 3 used to be packed at each wake, which tripled the p99 in the last table below. It is now searched as it is stored.

## The groups

`cargo run --release -p tidewell-layer-writer --example layouts 4000000 '4 KiB'`, with the constants changed. These are means of 300 cold reads of an import, with one copy of each request and no signposts, as rounds and KiB. Each round is one request.

| | rowids: by key | by index | no rowids: by key | by index |
| --- | --- | --- | --- | --- |
| **as it is** | 2.00, 619 | 3.00, 801 | 2.00, 501 | 3.00, 687 |
| groups of several levels up to 256 KiB, not 2 MiB | the same | the same | the same | the same |
| a wake set of 16 KiB | 2.00, 550 | 3.84, 735 | 3.87, 92 | 5.67, 280 |
| groups of 32 KiB at most, and so leaves apart from their parents, in buckets of 64 KiB | 2.93, 242 | 4.93, 295 | 2.53, 576 | 4.56, 629 |
| the same with buckets and a wake set of 256 KiB | 2.83, 334 | 4.83, 539 | 3.00, 376 | 5.00, 577 |

Every way to fewer bytes costs a round for each tree, and a request with it. A range within a block is the fourth row at its best: the interior page first, and then one leaf. A read by key would have a p99 of about 660 ms instead of 480.
So the sizes stay.

The cause is that a lowest interior page has 400 leaves, and nobody knows which is wanted until that page has been read. The way out is to know the key.
A missed page's request now carries it, so a block in key order could be read from about the right place, in one request. That needs a copy of the interior page in each part of the block, the same position in each signpost, and a further round for the next row that a client reads nearby.
It would save up to 600 KB of a wake by rowid, and was not built.

## Measured

Release builds on a 32-core virtual machine with a load average of 70 to 260, so the times say little. The later build has other changes to the read path too.

With the store's latency fixed at 500 ms and no hedging, four streamed schemas of 1 GiB, once each:

| | rounds by key, by index | requests, MB for a wake | join, p50 ms | requests, MB for a join | scan, MB/s |
| --- | --- | --- | --- | --- | --- |
| before chains were placed | 2, 2 | 4.5, 1.18 | 1,711 | 28.5, 15.2 | 54 |
| after | 2, 2 | 4.2, 1.13 | 1,644 | 30.0, 17.2 | 64 |

A join in `wiki` now moves its groups' chains, where it used to move a bucket for each row that it read.

`sensors` at 50 GiB, streamed and not written through SQL, with 150 wakes a second and the nodes on 12 cores. The generator's 1,300 copies were made by a34308e, and each write then packed one's table.

| p99 ms | by key | by index | transaction | MB for a wake | page server's CPU, ms |
| --- | --- | --- | --- | --- | --- |
| a34308e, at a load of 70 and of 120 | 1,228, 744 | 1,638, 1,064 | 1,318, 785 | 3.9 | 12.8, 12.7 |
| now, with all and then two thirds of the tables unpacked, at 200 | 3,860, 3,246 | 4,444, 3,488 | 3,052, 2,914 | 4.7, 3.8 | 13.9, 10.7 |
| now, with them packed, at 260 | 989 | 1,174 | 985 | 3.0 | 9.5 |
