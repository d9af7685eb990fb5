# Fewer packets at the leader for each branch

**Problem.** On 300 storage machines, [1,000 branches a second fell behind](../../measurements/count-a-third-time.md#1000-branches-a-second-are-still-too-many). The leader's tunnel was full at 114,000 TCP segments a second, and nobody had counted what they carried.

## The count

A throwaway build counted every message by its type, and `ss` gave the segments of the leader's sockets. One gateway and six nodes of each other role ran `tidewell-load branches --rate 20 --writers 0 --cold-rate 0`. So each compute, page server and log node had the 3.3 branches a second that it has in that fleet.
Half of the branches are erased, and half go to the trash. What an idle cluster sends is taken off.

| between the leader and | messages for a branch's life | which |
| --- | --- | --- |
| the gateway | 32 | 8.8 calls with commands, 4 `ReadEra`, 4 `ReadRevocations`, 3 `ReadBackup`, 3 `Resolve`, 2 `AwaitBackup`, 1.7 `ReadRows`, and one each of five others |
| page servers | 21 | 6.5 `ReadRows`, 4.5 `RowsChanged`, 1.7 `ReadTrashed`, 1.6 each of `ReadBorrowed`, `Dismiss` and commands, and 3.1 others |
| log nodes | 12 | 4.3 to learn that the backup has a token's audit entry, 4.7 for seals and closes, 1.6 `AddNotes`, 1.2 stamps |
| computes | 5 | 2.5 of the leader's, 1.4 with commands, 1 `ReadRevocations` |

**A wrong guess.** We had blamed `ReadEra`, `ReadBackup` and a deletion's polls, and planned to let a command's answer carry the era. At the gateway they are under nine of the 70 messages, and its many calls can share packets.
The other half of the traffic is spread over 600 nodes, which each send a few messages a second. Each of those also costs a bare acknowledgement, and a probe if its answer takes over 50 ms. No client waits for most of them.

## The design

The catalog's protocol and messages are as they were. Only the moments of writes change, so a restore, a fail-over, an erasure, a token and a budget meet the same calls in the same order.

| change | rule |
| --- | --- |
| Gathered writes | A link to or from a member that has over eight calls under way writes every 3 ms at most. A member also lets its other ready tasks run before it writes, since tokio ran the writer straight after each reply |
| Leisure | A message that no client waits for stays in its link's outbox until another is written, or for 0.5 ms for each node of the fleet, up to 400 ms. That covers a tombstone's chores, loans, dismissals, looks after uploads and repeated closes |
| A log node's rest | It looks at the backup at leisure, and then rests for four times that. The look only frees room among its notes |
| Fewer calls | A deletion waits for its row's next version, where it polled. A wait for the backup asks how far that has come only after 500 ms |
| A team's whole window | A call is weighed as it reaches the front of its team's line |

**Invariants.** A held message keeps its place in the link's order, and has a timer. It fails with its link like any other. A link is not probed for a call that it hasn't yet written.
A `ReadBackup` that comes later can only name a later index, so the wait is never shorter.

**The window** had a limit of its own, which we found by calculation. A call took its heaviest weight, and gave back what it didn't need. At 18 gateways a deletion's is 35% of a gateway's window, which the front of the line therefore always kept empty.
The weight also rose in steps of 25 ms. So a catalog that took 50 ms allowed about 830 branches a second, and one that took 51 ms about 550. A test on a paused clock has that case.

| rejected, by argument alone | why |
| --- | --- |
| A command that answers with the era and waits for the backup | It changes the protocol, to save calls that now share packets |
| Taking the era from the last heartbeat | It is safe, but a call that waits out a rebuild would then fail |
| Holding every message for a moment | A lone wake would pay it twice |

## What each gains

These are TCP segments that the leader receives / sends for each branch, without Raft's. Leisure was set to that of 671 nodes. Each figure is one run on four cores of a busy machine.

| with | before | gathered writes, leisure and fewer calls | and the log nodes' rest |
| --- | --- | --- | --- |
| the gateway | 29.5 / 33.7 | 18.5 / 18.8 | 18.5 / 19.0 |
| page servers | 24.7 / 25.1 | 13.7 / 14.9 | 13.9 / 15.1 |
| log nodes | 16.5 / 17.9 | 14.2 / 15.9 | 7.8 / 9.1 |
| computes | 7.3 / 7.1 | 6.9 / 6.6 | 7.3 / 6.9 |
| all | 78 / 84 | 53 / 56 | 48 / 50 |

The gateway's gain is from gathering, and the page servers' from leisure. This gateway had only 20 branches a second. At the fleet's 55, one write in 3 ms allows six for each branch.
The leader's CPU for a branch went from 20.5 to 18.7 ms, which at this rate is nearly all Raft's rounds. The median wait for the first write went from 478 to 485 ms.

## What stands in the way

**Nine storage machines then [kept up with 1,000 branches a second](../../measurements/where-the-time-went-in-0.4.0.md) for 45 s, at a p99 of 2,057 ms,** which still misses the goal of 2,000. That is one run, and 300 machines weren't tried again. By extrapolation the leader would receive 35,000 to 48,000 segments a second for them, beside Raft's and the heartbeats'.
A first write still waits for some twenty calls to the leader in turn, and for two writes to the store. The team's window allows that rate only while an audit entry takes under about 55 ms.
