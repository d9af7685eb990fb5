# Where a commit waits during a storm

**Problem.** At five times the capacity of four cores, the writers' p99 was 155 ms. In the ordinary storm on 32 cores it rose from 2.6 to 14.6 ms. [Earlier tries](hot-spots.md) had guessed at causes.

**How we looked.** A throwaway build stamped each commit at nine points, from the client through the gateway and the compute and back. A busy host can't show this: with nothing waking, a commit's
median was once 11 ms there, while the host withheld an eighth of the CPU time. Rows marked *idle* are from an idle 32-core virtual machine. All are single runs, and the flood is 5,000 wakes a second, read from 1.5 to 6 s.

## Overload: the compute's one queue

In the first trace's worst second, the p99s were 94 ms to be read by the compute, 108 in its queue, 3 to run, and 75 until the log's answer was read. The generator and the gateway had 2 to 8 ms each.
A commit takes three turns on the compute, and each was behind every wake that was ready, on threads that were themselves waiting for a core.

| idle | wakes finished a second | writers' p50 / p90 / p99, ms |
| --- | --- | --- |
| one set of threads | 606 | 14.8 / 59 / 131 |
| wakes on threads of their own, at niceness 5; two runs | 518, 482 | 9.0 / 52 / 95, 6.6 / 37 / 100 |
| the same at niceness 10 | 434 | 3.9 / 14 / 44 |
| niceness 5 under `SCHED_BATCH` | 506 | 6.7 / 18 / 59 |
| `SCHED_IDLE` | 71 | 1.7 / 4.6 / 24 |
| niceness 5, and a cut whenever one ping of five is 1.5 ms late, down to 96 wakes | 302 | 3.0 / 7.5 / 16 |

The compute's queue fell to 2.5 ms. The wait then moved to the gateway, 30 ms on the way in and 50 to 60 on the way out: once 8,192 wakes were queued, it was refusing thousands a second.
The gateway and the catalog had three tenths of the four cores between them. Four things were kept:

- **Threads of their own**, under `SCHED_BATCH`. A lower priority would hold for good, since a thread can't raise its own, and a machine that is busy with anything else would wake nothing.
  Tokio's threads would have done without a second executor, but have no watchdog for a statement that never yields.
- **A cheaper refusal.** Each queued request had cost a call to the catalog, to learn whether its database is awake. Those now go in batches, 4 ms apart.
- **Hints that grow**, from 3 s to 12, as refusals mount. With 3 s for all, the refused were a second flood that lasted until the first had drained.
- **Stricter pacing, only while 2,048 wakes wait.** The same idea had bought nothing [before](hot-spots.md), while the compute's queue hid it. A flood also starts at 384 wakes, not 768:
  768 shared the cores so evenly that only about 50 finished in the first 1.5 s, against 540 from a start of 256.

The threads cost the compute 0.7 ms more for each wake (2.2 to 2.9) while its page reads crossed between the two sets, so they got their own links to page servers. That step wasn't measured alone.

What remains is the kernel's time slice. A commit has seven hand-overs, and when all four cores are busy each can wait several milliseconds. Asking for slices of 0.1 ms with `sched_setattr` gave a p99 of 36 ms, and 19 at niceness 15,
against 18 without, on a busy host. It would also need `unsafe`, and was dropped.

## The ordinary storm: the disk

**Wrong guess: that it had the same cause.** On 32 idle cores at 750 wakes a second, the separate threads moved the median from 2.2 to 1.8 ms and left the p99 at 7 to 9. Five to seven of those were the wait for the log,
against 1.4 to 3.7 before the storm. With the cluster's folders in memory the p99 rose only from 2.2 to 3.3 ms. On one machine the log nodes share a disk with three catalog members, and a wake made each of those sync.
Once a second each also flushed its changed pages all at once.

So while wakes overlap, Raft's entries now start 3 ms apart, and a flush is synced 256 KiB at a time, for at most an eighth of the time. With 100,000 databases and all three changes, the p99 was 5.9 ms against 8.3, once each.
A warm wake that comes in such a crowd waits up to 4 ms longer.

**Other wrong guesses.** Clearing huge pages was a quarter of the compute's profile, but without them the p99 was 8.1 ms, no better. Telling the allocator never to give memory back changed nothing either. Linux stalls new connections while it
doubles a process's table of open files, so gateways and page servers now grow theirs at the start, but no trace showed that to have been a cause.

## The result

In three runs on the idle machine, the writers had 3.2 / 19 ms during the overload, against 1.1 / 2.1 just before it, and wakes finished at 89 to 98% of the capacity. In the full storm their p99 is 6.3 ms, against 2.3 before it and the baseline's 10.1.
Neither is the "no change" that was the aim.
