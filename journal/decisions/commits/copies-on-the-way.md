# The blobs' slow commits, and the copies on a message's way

This follows [ten hot writers](ten-hot-writers.md), which left a worse commit p99 for blobs, 100 MB of a page server's memory unexplained, and two goals for CPU missed.

## The p99

Release builds on an idle 32-core AMD EPYC virtual machine, one cluster at a time, with uploads of 4 MiB. Each row has three runs, taken in turn, of
`hot --flat-out 0 --wakes 0 --rows blobs --databases 24 --warm-up 14 --seconds 20`. None has the changes below.

| | commit p99, ms | CPU ms for each MB | page server's peak, MB |
| --- | --- | --- | --- |
| 3674eee | 26.5, 16.6, 16.3 | 43.5, 37.5, 35.4 | 1,843 to 1,872 |
| a tier of 900 MB | 20.4, 16.0, 16.0 | 32.1, 30.4, 32.0 | 1,623 to 1,666 |
| no tier | 15.8, 16.6, 17.0 | 30.6, 31.8, 31.8 | 1,555 to 1,584 |
| the tier, with the stand-in store's files in memory | 15.4, 14.3, 15.9 | 29.8, 30.5, 30.7 | 1,629 to 1,677 |

A probe synced 4 KiB on the log's disk every 5 ms. Its longest wait was 8 ms with the tier, 8 without, and 9 beside 3674eee. So the tier's pace is unchanged.

The earlier 63 and 75 ms had three clusters on one disk, and uploads of 12 MiB, which the stand-in store syncs there. Those two causes weren't told apart.
On a loaded machine, pairs of clusters on one disk gave anything from 22 to 262 ms, and 3674eee gave 42 to 113.

## The memory

24 databases wrote 29 MB of 900-byte keys each, in turn, on a page server with a budget of 96 MB. Each figure is one run's anonymous memory in MB, on a loaded machine.

| | after 12 databases | after 24 |
| --- | --- | --- |
| 3674eee | 221, 256 | 311, 273 |
| its threads keep freed blocks | 255, 350 | 289, 418 |
| that, with no tier | 259, 247 | 299, 310 |
| **they keep none** | 227, 252 | 270, 294 |

The runs are noisy, but the kept blocks seem to cost about 30 MB, and once over 100. Probably each holds one of the allocator's pages. In one pair of runs, indexed rows took 123 ms for each MB with them and 122 without, so a page server keeps none now.
Under blobs, the tier adds about 85 MB more, as the first table shows.

## CPU

| change | why | gain |
| --- | --- | --- |
| A link holds a message of 16 KiB to 1 MiB by reference, and writes it with `writev` | It copied each three times. It also shrank its buffer after a burst, and took page faults to grow it again: 6% of one profile | blobs: 26.3 to 24.4 ms for each MB, and the compute's peak from 826 to 593 MB |
| A page's buffer is prefetched instead of zeroed, and so are a batch's next steps | Both had left the processor's cache | with the first, for rows: the compute from 67.7 to 65.5, and nothing visible in the total |
| Appends are encoded outside the log writer's lock, and a session is prefetched for writing | Waits for locks were 2% of a busy database's samples | not seen: 256 clients' rate varied threefold between runs |

Each gain is one pair of clusters side by side, on a loaded machine. Later pairs gained less. With all three changes, and some unrelated ones, blobs went from 25.7 to 25.4 and 25.1, and rows from 131 to 133.
Only the gateway's gain for blobs was clear in every pair, at 13 to 24%.

Beside 3674eee in the same way, with short runs and tables of 400 MB, blobs took 0.81, 0.81 and 0.77 of its CPU, and rows 0.71, 0.67 and 0.70.
No quiet machine has run these changes, so **the goals of 0.7 for blobs, 0.6 for rows and 1.4 for 256 clients stay missed.**

| tried, and not kept | result |
| --- | --- |
| A page cache of 500 KB in SQLite, so that its buffers stay warm | the compute took 60.7 ms against 61.1 |
| One thread for each catalog member | 3.6 ms against 3.9 for blobs, which isn't worth its capacity |

## The roofline

For blobs, the kernel now has 41% of the samples, mostly for a blob's eight trips through sockets and its three synced writes. The catalog has 15%, and part of that answers the benchmark's own 20 questions a second about upload lag.
No one copy or checksum that is left reaches 0.5%. Storing a blob once would save about 4% by the profile, and needs a new format.

For rows, the nodes' threads wake about 4,600 times a second for 130 commits. Heartbeats, timers and the catalog take about 17% at four writers, and don't grow with the load. SQLite has 8%, and zstd about 9%.
The rest is flat: the largest single item is about 2%.
