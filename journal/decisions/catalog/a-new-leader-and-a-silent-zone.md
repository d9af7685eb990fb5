# A new leader acts on its peers' reports

**Problem.** When the leader's zone fell silent, some databases waited up to 3.6 s for their next commit, against a goal of 3 s. A settled
leader declares a node dead 350 ms after a peer has reported it silent. A new leader ignored such reports until it had heard from the node
once, and so waited 1.75 s for every node of the lost zone.

| option | outcome |
| --- | --- |
| Shorten a new leader's wait for all nodes | Not built. Sound nodes need that time to find it |
| Presume the old leader's whole zone dead | Not built. Most elections follow the loss of one process |
| Let a report count, unless the node answers the leader's probe or sends a heartbeat | Chosen. The same two witnesses must agree as under any leader |

In a fleet of over 100 nodes, the 350 ms begin only after the time that the leader allows for the answers to its first summons.

**Safety.** A verdict only orders take-overs, which fence the old writer on the log nodes. A wrong one costs time. A new leader doesn't yet
know how long a node waits for a core, so it may blame a starved node sooner than a settled leader would.

**Measured** on real processes: 18 nodes in three zones on four cores of a busy machine, and 300 databases that each commit once a second.
The leader's zone, but for its gateway, was paused three times. The new build was unoptimized, and had [repeated writes](../commits/writes-that-are-sent-again.md) too.

| | longest wait for a commit, s | p99, s | `OUTCOME_UNKNOWN` |
| --- | --- | --- | --- |
| 937884c9 | 2.18, 3.00, 3.02 | 1.5, 2.1, 1.9 | 28, 77, 115 |
| now | 0.98, 2.35, 2.58 | 0.6, 1.0, 1.1 | 0, 0, 0 |

The p99 has halved, but a few databases still wait for over 2 s. That tail has not been traced.

## The second reading

A second reader agrees that a wrong verdict costs only time, and [measured how often it comes](../../measurements/outages-and-repeats-tested.md).
A compute that stalled for 0.9 s at a time, which a settled leader bore, was declared dead after 6 elections of 6. Under 937884c9 it was after 2 of 6. No write failed.

Members have since [learned of stalls before they lead](a-leader-that-keeps-up.md#two-faults-in-the-verdicts).
