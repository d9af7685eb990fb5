# A cold writer fetches each group once

**Problem.** Ten cold writers of 8 GiB read a fast store two to four times over. After the loss of their compute and their page server they waited over 40 s, and the new page server took 2,625 MB on a budget of 2,013.

A request asks for its 185 lowest interior pages, and for its leaves only when all of those have come. Each interior page brings a whole group into the page server's memory, which 320 requests turn over twice a second.
So a group was gone when its leaf was asked for, and gone again at its turn in the fill. After 40 s of writing it also has two or three blocks, and each was a request, sent twice.

Every figure here is **one run** on twelve cores of a Xeon virtual machine, which ran the store and the generator too. Other work kept its other twenty cores full, and runs of one build differ by a quarter.
The command is in [the manual](../../../docs/benchmarks.md#hot-what-each-mb-of-rows-costs). A wait after a loss includes 3.5 s in which `tidewell up` starts both nodes again.

## The roofline

| what must move | at best here | takes |
| --- | --- | --- |
| 4.9 GB from the store, in 30,000 groups | 1.5 GB/s | 3.3 s |
| 2.4 million leaves, expanded and sent | 27 µs each in all, of which zstd has 5.5 | 5.5 s of twelve cores |
| 10 GB to the compute's disk cache | 2.6 GB/s with `fio`, and 1.5 to 1.9 with the tier in a run | 4 to 6 s |

One second of rows touches 86% of the groups, and two seconds 98%. So no order lets a writer commit much before nearly all of its index is somewhere that can be read at random: the compute's disk, or the tier.

## The design

1. A miss of a database that keeps missing joins a *line*, which leaves in batches in the order of the tree. If it holds several requests and half of a page's absent children, the rest go with them.
2. The page server reads a batch's neighbouring blocks in *bundles* of up to 1 MiB. Checkpoints write in the order of the tree, so each level of a stack takes one request for a whole batch.
3. When an interior page arrives, the compute asks for one child. If that is a leaf, the fill takes the siblings at once, and not after the request's other 184 pages.
4. An *open* group keeps a share of a room until the fill has had it. One with a single block may go to the tier instead, the oldest first, while the fill takes the latest. Further groups wait for the room.
5. Groups that have left the room are the first to leave the cache.

No message or stored format changed. An opening is a prefetch with an empty route, most of whose pages lead groups, and an older server reads those whole too.

**Invariants.** The line holds page numbers, and versions are chosen when a batch leaves it, so a restore or a commit meanwhile changes nothing. A piece of a bundle must pass its own seal, or is read again alone, which judges any damage.
A group that fails to load is left to the reads of its pages, so saved pages still serve. A statement that is blocked passes the line, the room and the bundle. An open group holds no memory that the cache has given up, and leaves the room once its fill has been silent for a second.

## What was tried

| build | from cold: longest wait, caught up, s | GB from the store | after losing both, longest wait | verdict |
| --- | --- | --- | --- | --- |
| before | 8.0, 27 | 12.5 | 41.5, and still behind | |
| the compute limits its open groups, with bundles | 11.7, 22 | 6.0 | 15.6 | the fill, at 250,000 pages a second, is the limit |
| + replies that fit one frame | 9.4 | 6.2 | | kept: 310,000 a second |
| + the same with the tier's writes off | 8.9 | 6.2 | | so the disk isn't the whole limit |
| + absent siblings go along; and the oldest group filled first | 10.1; 10.5 | 5.2; 6.3 | | the first is kept for its fewer requests |
| no limit at all | 6.0, 14 to 15 | 6.9 | 15.0, at 25,000 requests a second | quickest from cold |
| a limit only on groups that are on their way | 6.5, 12 | 6.7 | 19.6 | a leaf of an evicted deep group costs a request for each block |
| **the page server holds open groups,** and the tier takes single blocks | 6.9, 13 | 5.3 | 13.5 | kept |
| that with one link for fills, not four | 9.2 and 8.1, against 7.3 | | | one thread reads a link, at about 1 GB/s |
| that beside 100 neighbours, on a busier host | 9.0, 21 | 5.4 | 18.0 | |
| + the room follows the cache's size, no hedges for deep groups, a new line waits while it grows, and less locking | 9.3, 20 | 5.6 | 18.6 | 290,000 pages a second after the loss, not 225,000, but 3 s were lost at each end |
| + [all of a backlog gathers](../../bugs/storage/bug-half-of-a-backlog-gathers-no-leaves.md) | 8.2, 16.5 | 5.9 | 13.1, and caught up at 21.5 | |
| the same after 105 s of writing, not 45; and before the last two rows | 8.9; 9.8 | | 17.8; 24.9, with a profiler running | 3,300 requests a second, against 9,000 |

The neighbours' p99 was 27 ms before, and 21 to 31 in these runs. One writer waited 1.3 s against 1.4, and **four waited 3.2 s against 2.6,** since they no longer commit ahead of their fill.
In the longest run, late reads of the disk then gave the neighbours 219 ms for some seconds, and the writers 1.7 s.
Fifteen writers of 1 GiB that lost only their compute after 80 s waited 6.8 s, and had caught up at 12 s. That run and one of ten writers of 8 GiB ended by reading every table back from cold.

**Wrong guesses.** We took the compute for the place to limit open groups. It knows neither the page server's memory nor what the tier has taken, and without the tier's help the wait is the whole fill.
We also took *strips* for the answer to deep stacks. In the order of the misses they must stay in memory for the whole fill, and after five minutes that is 3 GB. Sorting the misses needs none.

Three smaller changes have no figure of their own. The disk cache looks at its disk again when a shelf has used half of its growth, since a fill that met that limit was dropped. One late read no longer stops fills for 10 s. And a gather outlasts its 4 s while its database keeps missing.

## What stands in the way

- **Of 6 s from cold.** Groups open at 850 MB/s: 590 for the fill and 260 for the tier, which share one disk. That is 5.8 s, after 0.7 s for the wake, and the first writers to finish then take cores from the last. Fetching two fifths of the groups twice gives 6.0 s, on a store with bandwidth to spare.
- **Of 8 s after a loss.** The restart takes 3.5 s, the records 1 s, and the fill 7.3 s at 330,000 pages a second, with ten of twelve cores busy. Only pages that stay compressed up to the compute's disk would halve that. They would cost the compute a tenth more for each row from then on, and on real machines it is the compute that is short.
- **Of 10 ms for the neighbours.** They have 8 to 10 ms once the writers have caught up. Until then every core is busy, and their log shares the disk with 1.5 GB/s of writes.
- **The budget of memory** holds through the fill. While ten writers then catch up, records, checkpoints and checks of seals are all at their limits, and the cache at its least. The page server then peaked at 1,913, 2,035, 2,104 and 2,314 MB in four runs, on 1,920. No profile of that heap was taken.
- **CPU once warm** is unchanged, at 120 to 145 ms a MB on the compute. Its profile is flat: the disk's readers have 17%, copying 7% and hash tables 9%.

Keys that an `INSERT` computes, or spells as blob literals, lead to no leaves and so to no fill. Such a writer read its index five times over in the simulator. Keys of over 180 bytes make groups of two levels, which the first fill closes early.
