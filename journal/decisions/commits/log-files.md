# How a log node writes its files

**Problem.** A commit costs one sync and some hops, so the sync is the floor. On ext4, a sync that changes a file's size or
its extents also waits for the file system's journal.

**Measured first**, with a small C program on the development machine (a 32-core virtual machine, ext4 on a virtio disk):
1,000 writes of 4 KiB and 64 of 1 MiB for each row, once.

| file | 4 KiB, write and `fdatasync`, p50 | 4 KiB, `O_DIRECT \| O_DSYNC`, p50 | 1 MiB, write and `fdatasync` | 1 MiB, `O_DIRECT \| O_DSYNC` |
| --- | --- | --- | --- | --- |
| growing | 472 µs | 423 µs | 172 MB/s | 1,043 MB/s |
| allocated with `fallocate` | 397 µs | 314 µs | 1,027 MB/s | 1,432 MB/s |
| written before | 187 µs | 188 µs | 1,247 MB/s | 1,947 MB/s |

Preallocation, the usual advice, gains far less than writing over blocks that were written before: the first write to an
allocated extent still changes it. For small writes the flags make no difference once that is so. For large ones direct
I/O is half as fast again.

**Choice.** Direct, synchronous writes into recycled files. A new file has no written blocks, and an idle node must keep no
files at all, so there is often nothing to recycle. Zeroing a whole spare file in the background would take the disk from
commits for tens of milliseconds. Instead a small write that reaches unwritten blocks carries 256 KiB of zeros with it. Batches
share their last block, so with one-row commits about one in a thousand pays for that. Large writes skip it.

**Consequences.**

- A recycled file is full of sound frames from its last use. Each use therefore has a new random salt, which is in every
  frame and under its checksum. The salt is in the file's name and not in a header, so that one damaged block can't
  cost a whole file, and recycling is one rename.
- The salt doubles as the mark that recovery searches for after a bad frame. A user's blob can hold a well-formed frame, but
  not this salt.
- There is no page cache to read from, so the node keeps recent records itself, within a bound.

**Large records.** A record can be sixteen times the size of a file. Splitting records across files wastes nothing, but makes
the index, reads and rewriting deal in pieces. Simply starting a new file can waste half of every file, with nothing for
rewriting to reclaim. A large record that doesn't fit now gets a file of its own, which bounds the waste at an eighth.

**One ordered queue.** Creating, writing and removing files go through the same queue, and each is durable before the next
starts. So a moved record's new copy is on disk before its old file goes, and a file's room is free before another uses it, with
no bookkeeping for either. The price is that commits wait behind an `unlink`; recycling makes those rare.

**Result.** Over loopback on an idle machine, one writer's append took 272 µs where the bare sync took about 150, and 32 writers of large
records got 1.2 GB/s. With the later changes to the transport and the write on the receiving thread, that became 232 µs and 1.47 GB/s.

**Not shown.** The once-a-second sweep for stale segments held the lock over every database, which was estimated at milliseconds for 20,000
of them. It now goes in steps of 512. The benchmark run to confirm that was too short for any segment to go stale, and showed no difference.

**CPU for each commit.** With 512 clients on 1,000 databases, a commit's three copies cost 57 µs on the log nodes. A fifth was searching trees, and much of the rest was wake-ups.

| change | µs for each commit |
| --- | --- |
| hash maps for segments, runs of positions for records, and syncs a millisecond apart under a crowd; also fewer announcements of the commit point | 34 |
| no spinning while syncs are spaced | 19 |

The second was a surprise: spacing the syncs freed time that the thread then spent polling for messages which had to wait anyway. A crowd is counted in databases, not commits, so 256 clients of one database never wait for it.

**Hot writers.** 150 writers of 2 MB/s had a p99 of 515 ms. The guess was metadata: a rename and a sync of the folder for every 16 MiB, on the commit path. A trace showed those at 1.6 ms on average, and the stalls,
up to 88 ms, in plain writes. The disk was simply full of work: each byte is written 5.4 times, to three logs and twice to the store, so 150 writers ask for all of its 1.6 GB/s. Below that, the tail came in bursts. Page servers held each record twice, so memory
forced small checkpoints, and databases that wrote in step uploaded in step. Pages are now slices of their record, sizes are drawn at random, and pages of noise skip zstd. Together these took 80 writers' p99 from 183 ms at the baseline to 28.
