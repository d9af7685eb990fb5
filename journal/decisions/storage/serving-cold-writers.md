# The page server's side of ten hot writers

**Problem.** Ten writers of 8 GiB that start cold need 2.5 million leaves for their [fills](../commits/leaves-first-and-the-disk-cache.md), and until they have those they miss 57,000 a second.
A miss cost the page server 90 to 100 µs, and a filled page 35. So the misses took five to seven cores, the fills got about 10,000 pages a second, and the writers never caught up.

## The roofline

| | floor | why |
| --- | --- | --- |
| a filled page | about 7 µs | zstd takes 5, since each page has its own tables. The rest is a checksum and two copies |
| a missed page | about 15 µs | that, a place in a batch of direct reads, and finding its slot |
| ten fills | 12 s | they write 10 GB to the compute's disk. Their CPU is 18 core-seconds |

## The design

| change | why |
| --- | --- |
| A fill's call is sorted by the directory, and served a group at a time | Each page used to make a view, find its group and look up each block |
| It runs on threads of lower priority, in its team's turn | Other databases' reads stay on the usual threads, and pass it |
| While a database is being filled, its prefetches run on those threads too | With only the fill there, misses would starve the work that ends them |
| A filled group leaves a cache that is over three quarters full | Its compute has it now, and the room goes to a group that is still to be filled |
| The tier's short reads go in batches: four at once, of up to 16, with databases in turn | A read of its own took two hand-overs between threads and a system call |
| A single page that the tier has needs no transfer, and isn't cached | That took a task, a channel and an eviction |
| The pages of one call share a view | |
| Room for records comes first from those with the most bytes times age | See below |
| A resident that is busily written isn't copied until it rests | With a roomy tier, each hot writer's whole database was copied, which read about 11 bytes for each byte of rows while it lasted |

**Invariants.**

1. A fill reads through a view like any other read, and checks each page's checksum. A group says when a page has left it, so looking first in the wrong stack can't give a wrong page.
2. It notes its reliance on every block and sheet that it uses, so a commit on a filled page still waits for the store's word.
3. A shared view serves only pages whose range has its position. After any failure the page makes its own, which judges the damage.
4. A short read that fails in its batch is read again alone, and only that failure drops its entry. So a kernel without room for more AIO costs only time.

| event | what it does to these |
| --- | --- |
| a restore | A fill's view is of one position. It looks in its stack only beneath that view's own records, and never beneath a restore |
| a fail-over | Nothing is kept of a fill but the time of its last call. The new server counts the age of records from its load |
| an erasure | A call ends as any read does. A queued read is of sectors with its entry's mark, so it fails once they are wiped or reused |
| a token | Nothing: only computes send these calls |
| a budget | A call loads at most 16 groups at once, and expands none while its compute has 1 MiB unread |

## Each change's gain

| change | measured | before | after |
| --- | --- | --- | --- |
| batches, no transfer and a shared view, together | µs a miss with its share of ingest, one writer without a fill, at a load of 43, one run each | 150 | 97 |
| fills by group, and misses beside them | pages a second in seconds 12 to 24 of ten writers, on a quiet machine with the tier in memory | 45,000 to 70,000 (tier on disk) | 107,000 to 133,000 |
| the same with the tier on the one disk | | | 58,000 to 113,000 |
| room by bytes times age | bytes uploaded for each byte, and the cluster's PUTs a MB. One writer of 1 GiB and ten neighbours had a tenth of the memory for records, for 75 s, once each | 2.25, 1.03 | 2.09, 0.74 |
| no copy of a busy resident | bytes copied in a scene, by a home that has lost its tier | all 11 MB | none until it rests |

Four cold writers fetched 200,000 pages a second for about 20 µs each, misses included, and their fills had ended after 7 s. Their p99 was 2.4 s.

## Ten and twenty writers

One run each at e322fcc6, with the compute's misses not waiting for its fill. It was a quiet 32-core AMD EPYC virtual machine with one disk, and the nodes had twelve cores. There was no link-time optimization.

| | caught up | commit p50, p99 at the end | neighbours' p99, against 3 ms alone | page server's peak, MB |
| --- | --- | --- | --- | --- |
| ten, beside 100 neighbours | not in 120 s | 1.8 s, 20 s | 56 | 2,207 |
| the same with the page server's folder in memory | after 27 s | 21, 69 ms | 21 | 1,962 |
| twenty | no: they got 10 MB/s | | | 2,456 |

**The one disk is then the limit.** The compute read it 60,000 to 75,000 times a second, the tier up to 45,000 times, and cores stood idle. A real compute has a disk of its own, which the second row stands for.
The batches had up to 96 reads in those runs. A log's sync waits behind all that are under way, so they now have 16.

The tier's writes are not what neighbours wait for. In the first nine seconds it wrote 365 to 525 MB/s, and their p99 was 10 to 20 ms with it on the log's disk, and 8 to 20 with it in memory.

The page server passed its budget of 2,013 MB in the two runs that fell behind. By our reading every writer was then in a checkpoint at once, and each could hold 53 MB of whole groups beyond what it had reserved.
That now follows the size of its changes. It wasn't measured again with twenty.

The store was read for about twice the indexes' size in the first ten seconds, since the tier writes at most 500 MB/s and drops the rest. The whole first run made 115,000 requests.

**Quiet neighbours took two thirds of the room for records.** The 100 neighbours held 208 MB of the 309 at which a server asks for checkpoints. It asked the largest holders, which were always the hot writers.
So those made checkpoints about three times as often, each with the fixed cost of touching 3,000 groups: 113 to 155 ms a MB, 2.8 bytes uploaded and 0.7 PUTs.
If a checkpoint has a fixed cost, the total is least when every database has the same bytes times age at its checkpoint. So that product now chooses.

## A suspend after deep stacks

It uploaded 790 MB after 1.4 GB of rows, and that is **unchanged**. A group is rewritten at rest only if its waste is over a quarter of its bottom block.
So a suspend rewrites no group twice, and uploads at most five times the waste that it removes.

| option | why not |
| --- | --- |
| Merge only the upper blocks, and keep the waste | By estimate it saves two fifths. But every cold read of a leaf then fetches up to twice the bytes |
| Leave the stacks deep for some minutes | It spares only a writer that returns within them, and a wake elsewhere meanwhile sends twelve requests for a group |
| Allow less waste while busy | It moves the same bytes earlier, and adds more |

## Not built

| option | why not |
| --- | --- |
| Send pages still compressed | It saves a third of a fill's CPU only after an import. After a fail-over nearly every leaf has differences above it |
| Read a leaf singly from the store when the tier has dropped its group | Up to 28,000 requests a second, and the fill then fetches the group anyway |
| A lower priority for checkpoints' threads | Not tried. A machine that is busy with anything else would then fall behind with its uploads |
| Less CPU on the log nodes | Four took 21 ms a MB together. The kernel has 62% of that, about half of it in switches between threads, and no function of ours has 1% |

**Wrong guess.** The 2,000 whole groups that [single leaves](../wakes/single-leaves.md#a-hot-writers-leaves) left unexplained weren't read in the background. The compute's own misses asked for whole groups while a fill was on.

## The test of a missed leaf

`a_missed_leaf_costs_little_more_than_itself` failed in three runs of seven, with 19 to 27 KB a row. After an aging the index is still in the store, so the test was counting its one trip to the tier, at 6 to 12 KB a row. It now warms the database first, and the same steps then read 1.7 to 5.4 KB a row from the tier in six runs. Its limit [has since fallen](../../measurements/checked-tests.md#five-late-changes) from 16 to 10 KiB.
