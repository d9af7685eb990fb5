# Signposts: a row through an index in two rounds

## The problem

With tree order, a row by rowid takes two rounds of store requests and a row through an index three: the head, the index's group, the row's group. A text primary key is an index too.
The first full storm had a p99 of 627 ms by key and 697 ms by index, against aims of 500. It used 8.8 of 20 requests and 1.3 of 8 MB, so there was room to ask for more at once.

These are the waits for the store alone, drawn at random: 50 to 300 ms, 1% errors, two copies of each request, and no time for bytes or software.

| requests | p50 | p99 |
| --- | --- | --- |
| one | 124 | 277 |
| two in series | 262 | 480 |
| three in series | 396 | 659 |
| two rounds of two: the head and a signpost, then the index's group and the row's | 323 | 508 |
| a join of 20 rows: the head, an index, then two more for each row | 700 | 946 |
| the same where the second table has a text key: three more for each row | 870 | 1,128 |

A round of two requests waits for the slower, so even two rounds miss 500 ms through an index. One round would need the row's own page to be found from the key alone.

## Options

| option | verdict |
| --- | --- |
| A map from index keys to table groups, in the head | Ten bits a row is 3 MB for each GiB. Not built |
| A directory of each index in the catalog's row, so that its group comes with the head | A row has about 400 spare bytes, and a UUID index has about 500 groups for each GiB. Not built |
| A line from rowid to offset in the catalog's row, for one round by rowid | It holds only while a table lies in key order in one pack, which is from its import to its first rewrite. Not built |
| A hash table in an object of its own, read by offset | Built |

The value that a statement seeks is known before the schema is. Its hash picks a 4 KiB bucket, so the catalog's row needs only the object's name and its count of buckets. The bucket names the row's group.
SQLite still reads the index, so a signpost can be stale, wrong or missing. That decided everything else:

- **It is rebuilt, never updated.** Labelling rows at each commit would have cost the commit path, and given a wake several tables to ask. A survey runs once a sixteenth of the pages are new. Until then the newest rows take three rounds.
- **A compute makes it.** Reading keys means knowing SQLite's records, so the page server only asks for a survey and records the result.
- **It names a group, not a leaf.** The survey then reads indexes and a table's upper pages, and none of its rows.
- **A branch uses its parent's, with no pin.** If the parent replaces it, the branch's wakes take three rounds until its own first survey.

It costs 6.7 stored bytes for each key, and two requests for each value sought. A mask of the kinds of key in the table spares those when, say, an integer is sought and only text is indexed.

A storm of 7,000 wakes on databases of 200 MiB then took 305 / 508 ms by key and 349 / 541 ms by index. With the store's latency fixed at 100 ms, a read in a database of 1 GiB took 214 to 218 ms in each schema:
two rounds, and about 16 ms, most of it the head and the group moving at 100 MB/s.

Signposts don't help a join's inner lookups. Once the head is there, a signpost and then the row is no quicker than the index and then the row.

## What they cost a writer

A commit and a checkpoint do nothing for signposts, so they add no compaction. The whole cost is the survey, which here followed a load of 408 MiB of `shop` through SQL, with 1.1 million keys. Medians of three, just after f77b7be, on 12 cores of a busy machine:

| | the load | the suspend, with its last checkpoint and the survey |
| --- | --- | --- |
| the compute's CPU | 37.9 s | 1.14 s, or 1 µs a key. On an idle machine, 0.5 s for 0.7 million |
| MB uploaded | 2,898 | 86, of which the signposts are 7.5 by their size for each key |
| GETs | 0 | 239 |
| time | 32 s | 3.5 s |

That is 3% of the compute's work and 0.3% of the bytes. The worst case is a database that is suspended each time it has grown by a sixteenth. By the same figures its surveys add half to the compute's work, and 4% to the bytes.

## What 50 GB showed

Until then the only 50 GB database had one table and no index. These have the storm's schemas, with 400 wakes a second on two page servers, at beeb6e5.

| p50 / p99 ms | by key | by index | join | requests for each wake |
| --- | --- | --- | --- | --- |
| wiki | 343 / 556 | 384 / 627 | 766 / 1,187 | 10.5 |
| chat | 380 / 696 | 392 / 732 | 3,858 / 5,046 | 12.6 |
| sensors | 599 / 1,369 | 691 / 1,914 | 859 / 1,162 | 17.9 |

- A head is about 2 MB at that size. The page server's cache turned over while a wake waited for its group, so its next read fetched the snapshot again. A snapshot now stays while a read holds it.
- The wake set's 1 MiB no longer held every page above the groups. It now has 2 MiB, and takes a tree's level whole or not at all, the smallest first. A fifth of a level had cost every wake 10 ms and helped a fifth of them.
- A `WITHOUT ROWID` table of that size has thousands of pages just above its groups, which no wake set will hold. Such a table gets signposts for its own keys, taken from one of its indexes.
- **A wrong guess.** I put the slow join down to the cache too, but it stayed at 7 s. For each page it read, the scout decoded the children of every branch so far, which in deep trees used up its 10 ms for a statement. It then saw only the first few rows.
  Decoding them once took p99 from 7.5 to 4.1 s, at 24 GB on a machine that was busy with other work.

That join still fetches twice what it needs. A made-up row joins to nothing, so the scout never reaches `LIMIT 20`, and asks for all 40 rows that match.
At 50 GB it still takes 1.7 s at the median with only eight joins a second, where five rounds should take 0.9, so bytes seemed not to be the whole cause. [A trace](joins.md) later showed just five rounds.

## The result

In the full storm, against the baseline, p99 went from 914 to 513 ms by key, from 1,200 to 537 through an index, and from 1,453 to 545 for the transaction. Just before signposts it had been 627, 697 and 590.
The first two are within 30 ms of what the store alone allows. CPU and bytes for each wake are about the baseline's.
