# Wakes share their messages

**Problem.** The catalog, the log nodes and the gateway took 4.7 ms of a cold wake's 10, at 50 wakes a second. The work in that is small. We estimated a floor of 0.1 ms for the catalog (a row
decoded, changed and encoded on three members, and one look-up), 0.01 for three log nodes, and 0.15 for the gateway's four packets. The profiles were flat, with the kernel's wake-ups on top.
A wake that read one row was 30 packets besides its pages, three syncs, and 21 more packets while it sat out its idle timeout. Each of them woke a thread whose cache was cold.

## What was built

| switch | commit | change |
| --- | --- | --- |
| batches | Start cold wakes and idle suspends in batches | Up to 16 cold wakes start together, and so do idle suspends |
| commit news | Tell Raft's followers of a commit with the next entry | An entry is one exchange with each follower, not two, and stands in for a heartbeat |
| one call | Send wakes and suspends that are made together in one call | And an owner isn't told at once of its own wake or suspend |
| no round | Let a wake's Switch confirm the requests that waited for it | Six packets fewer, and one round trip |
| polls | Poll less for a wake that only reads | A page server asks once for the first commit, not seven times |
| flushes | Flush the catalog's table less often | Every 10 s, not every second |

CPU for each cold wake, in ms, with the idle share taken off. It is one release build without LTO, in which a throwaway switch turned each change off. Four clusters ran side by side on an idle 32-core virtual machine,
each with `tidewell-load --node-cores … capacity --streamed --schemas shop,chat --trials 0 --seconds 8 --calm-rate R`. At 400 a second the idle timeout was 4 s, so those figures have about half of the suspends.
Means of one to three runs, which differed by up to 10%.

| on | 50 a second: catalog | log | compute | all roles | 400 a second: catalog | log | compute | all roles |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| none | 3.07 | 1.04 | 2.56 | 10.0 | 2.48 | 0.82 | 2.16 | 8.0 |
| batches alone | 2.06 | 0.84 | 2.12 | 8.2 | 1.34 | 0.52 | 1.54 | 5.8 |
| commit news alone | 2.51 | 1.01 | 2.44 | 9.1 | 2.24 | 0.84 | 2.24 | 7.9 |
| one call alone | 2.72 | 0.99 | 2.29 | 9.2 | 2.29 | 0.82 | 1.98 | 7.7 |
| no round alone | 2.96 | 0.82 | 2.35 | 9.4 | 2.47 | 0.70 | 2.10 | 8.0 |
| polls alone | 2.98 | 0.66 | 2.44 | 9.2 | 2.48 | 0.58 | 2.11 | 7.6 |
| flushes alone | 2.73 | 0.97 | 2.39 | 9.2 | 2.39 | 0.82 | 2.11 | 7.8 |
| all | 1.18 | 0.28 | 1.71 | 6.2 | 1.00 | 0.17 | 1.36 | 4.8 |

The gain of flushes alone is within that noise. The gateway didn't change: 0.66 ms at 50 a second, and 0.38 at 400. Letting a member's main thread sleep through Raft's messages is in every row, and wasn't measured alone.
That thread had woken 15 times for each wake, and was 4% of the catalog's CPU.

| | none | all |
| --- | --- | --- |
| capacity on three cores, wakes a second; two runs | 370, 326 | 420, 496 |
| cold p99 at 50 a second, ms; three runs | 532, 524, 508 | 520, 526, 521 |
| cold p99 at 400 a second; two runs | 627, 611 | 616, 621 |
| a storm of 500 a second beside 500 writers, p99 by key / index / transaction; one run | 592 / 624 / 629 | 605 / 653 / 671 |
| its writers' p50 / p99 | 1.56 / 5.1 | 1.56 / 5.0 |
| the warm wake after it, p50 / p99 | 3.6 / 5.2 | 3.3 / 5.1 |

That one storm's p99 was worse, which no other pair showed. We didn't find out whether it was chance.

## How long a wake may wait

A fixed 50 ms would be free on a store that never answers sooner, and would cost a quicker store most of that. So the page server says when a head has come, and the batch leaves with the first.
A wake whose head is early pays for its `Switch`, about 3 ms, and is not in the tail. Batches could also have formed at the leader, which would serve a fleet whose computes each wake only a few a second.
That would spare the log nodes and the computes nothing, and in a large fleet the leader [already keeps a gap](../catalog/leader-packets.md).

## What went wrong

**We took the flush for a matter of speed alone.** A member that starts reads its era, its nodes and its latest backup from the flushed table, before Raft replays the log. With 10 s between flushes, a young cluster that lost
two disks skipped its rebuild, and an old copy of the store was accepted. Two tests caught those. Changes of identity and of nodes are now flushed at once, and the backup's reach is read from the log too. Both gaps had been a second wide.

**Answering for a follower.** Raft's empty message after a commit could simply have been dropped, with a made-up reply. But replies also confirm the leader for reads. So the leader's side instead waits to ask Raft for its next message.

The rule that a `Switch` confirms earlier reads kept every promise in 30,000 seeds of the simulator, of which 26,379 had such a read. Stretched to reads that come after the proposal, it lets a zombie answer, and the simulator catches that.

## Not kept, and not built

- **One worker thread for a catalog member** halved its context switches, and took it from 1.18 to 0.94 ms, or from 1.00 to 0.92. A read of its disk would then stop Raft's heartbeats, so that is left to `--threads`.
- **A wake that opens no segment.** Its reads would need the catalog's quorum, and an active database shows three log nodes. After batching, all that it could save is under 0.3 ms.
- **Sending entries to one follower first**, and to the other in bulk. It would save about a fifth of the catalog's share, and a warm wake would wait for whichever follower was chosen.
- **Batching the gateway's look-ups.** The fetch of the head can't start without the answer, so any wait is added to the wake.

The catalog is still ten times its floor. What remains has no peak: tokio, the kernel and openraft are two thirds of it, and compressing blocks is under a tenth.
