# Hot writers start without waiting for their fill

This follows [leaves first and the disk cache](leaves-first-and-the-disk-cache.md), whose invariants still hold, and which left four cold writers slower than before it.

## Changes

**No miss waits for the fill.** Misses in further groups used to wait while 3,072 groups had been read and not filled. Now a writer asks for its own leaves at once, even those that a fill is about to bring, and asks for them singly.
So the fill no longer lists its pages among those that statements can wait for. It goes in the background class again: both that class and the page server had been changed to have it rely on its objects, and the page server's rule stays.

**The clock lost pages that the fill had brought.** Four writers kept a p99 of 240 ms long after their fill, with one leaf in a hundred still missing. Each such leaf is a trip to the store, and a commit has 185 leaves, so a fill must be whole to about one in 20,000.
A page that waited for the disk still counted against the budget. So the clock freed nothing by shelving it, went on until that queue was full, and dropped the rest. It now leaves that queue out of its goal, and the queue has room for the fill's calls and the clock together.
With a stalled disk, the cache can therefore pass its budget by an eighth.

**The latest group goes first.** Ten cold writers had the page server read 16 GB from the store for 5 GB of indexes, since a group had left its memory by the time of its fill.

**Four shelves are written at once,** and the clock has a task of its own. One batch at a time reached 760 MB/s on a disk that takes 2,500, and far less behind a full queue of reads.

**The page server goes before the shelf.** A commit used to recall what the shelf had, and then wait for the rest. When that took seconds, the clock had dropped the first by then, and the lock's holder read them again one by one.

## Result

The machines were idle 32-core AMD EPYC virtual ones. The nodes had twelve cores and one disk, the compute 1 GB of cache, and the page server its default memory and a tier of 20 GB. The store's folder was in memory.
Each cell is one run at 8 GiB. Each commit's count of changed rows was checked, but no run ended with the check from cold. In the last column's short runs, other cores were importing a table.

| | 937884c9 | 851f4478, earlier | with only the first change | with all, and [the page server's](../storage/writing-less.md), at 24111d27 |
| --- | --- | --- | --- | --- |
| one from cold, p99 | 1.0 and 1.1 s | | 1.6 s | 1.0 and 1.4 s |
| four from cold, p99 | 3.4 s; 2.4 earlier | 6.1 s | 2.3 s | 2.2 s |
| four after their compute is killed | | 5.5 s | | 3.7 s |
| four, p99 after the first 15 s | | 107 ms | 237 ms | 27 ms |
| four, compute and page server, ms a MB | 538 earlier | 174 | 213 | 189 |
| ten from cold, p99 | | 32 s | 19 s, and never caught up | 8.2 s, and caught up by 50 s |

The last four changes were measured only together, and with the page server's. The fall from 237 to 27 ms is probably the clock's: with it, four writers stop fetching pages.
One writer at 50 GiB held its rate, with a p99 of 1.3 s from cold and 191 ms from 25 to 55 s. Its fill had a long tail, since a group is filled only after a miss in it, and it has six times as many. One that also updates and deletes, with a quarter of the memory, held its rate at 138 ms.

## Ten writers still miss their goal

[A later change](ten-writers-on-one-disk.md) gave them their rate.

They had a p99 of 37 ms from 50 to 70 s. From about 90 s they fell behind for good, and got 17.4 of their 20 MB/s over the five minutes. The compute and page server took 186 and 58 ms a MB, and under five of the twelve cores.
Each byte of rows read 1.8 from the tier and the store, and uploaded 2.57, in 0.45 PUTs a MB. The page server peaked at 3,431 MB, far past its budget, for a reason that isn't known.

**The roofline is the disk's count of requests.** Ten writers read 57,000 leaves a second, and memory can hold a twentieth of them. As differences filled their half of the memory, rewrites rose from 5,000 to 21,000 a second, and that is when they fell behind.
Another machine of the kind took 141,000 reads a second, or 126,000 requests with a third of them writes, and a third took 48,000. This one's disk wasn't timed, so that it was full is inferred from the idle cores and the neighbours' waits.
Twenty writers would need 114,000 reads, and with 1 GB a write for nearly each.

Next to try: write changed pages at a moving hand in a file of twice the size, which should make runs of five; give differences more of the memory, since leaves in memory save only 5% of reads; and slots of 32 bytes. With `--cache-mb` at its default, a machine of 64 GB holds all ten indexes.

## The neighbours miss theirs too

| neighbours' commits, p50 / p99 in ms | alone | beside the writers |
| --- | --- | --- |
| two writers | 1.5 / 2.7 | 2.3 / 10.0 |
| four | 1.7 / 4.0 | 3.8 / 11.9 |
| four, with large requests on threads of their own, and 32 reads at a time for each reader | 1.6 / 5.3 | 2.7 / 11.2 |
| ten | 1.7 / 2.3 | 24 / 118 |

The third row's two changes helped only the median, and weren't kept. The log shares the disk, and the rest is probably its queue. On a busy machine, `fio` with 64 reads queued in place of 1,480 let a log sync 1.3 to 1.5 times as often, and cost a third to two thirds of the reads.

## Not built

| option | why not |
| --- | --- |
| Send and shelve pages still compressed | Only a fresh import has them so. After a fail-over nearly every leaf has differences above it, and the disk's limit is requests, not bytes |
| Give the shelf the commit's own differences | Finding them again is 5% of the compute, and passing them on would touch every small commit |
| Fat link-time optimization | With one unit of code, its last step hadn't ended after six minutes, so it is unmeasured |
