# The leader is short of packets

**Problem.** With 633 nodes on real machines, the leader's two cores were 85% busy at rest and 97% in a storm, at about 1,200 commands a second. On one machine the same code had managed 10,000. Those machines' traffic went
through a tunnel, where a packet costs over 100 µs, and the leader had about 10,000 a second at rest and 35,000 under load. A call that nothing follows is three packets, with its acknowledgement.

| source | packets a second, worked out for that fleet | now |
| --- | --- | --- |
| heartbeats, four a second | 7,600 | a third of that: the interval grows with the fleet, up to 750 ms |
| readings of the clock | 1,900 | a third: one for every four heartbeats |
| 50,000 reports of usage a minute | 2,500 | a compute's go together, four times a second |
| announcing each of those to the owner and the page server | up to 5,000 | none, since neither acts on it |
| announcing a wake to the compute that made it | 1,500 to 3,000 | twice a second for each compute |
| Raft entries and rounds of reads, back to back | several thousand | each at most 125 times a second |
| timing nodes that seem slow, which is all of them once the leader is | up to 2,000 | 32 nodes a round |

**Result**, on the same two-core catalog machines, with 299 storage machines and one run each:

| | before | after (05b4352) |
| --- | --- | --- |
| the leader's machine at rest | 85% | 50 to 62% |
| in the storm | 97% | 68 to 92% |
| cold p99 by key / index / transaction, ms | 4,477 / 4,620 / 4,665 | 627 / 675 / 659 |
| the slowest wake | 48 s | 0.93 s |
| the writers' p99, ms | 40 | 32 |
| a warm wake's p50, ms | 21 | 27 |
| the longest wait through four faults, with an eight-core catalog | 3.0 s | 4.0 s |

At rest it fell by far less than the packets should have, so something else is in that figure, and it wasn't found. Nor was the cause of the waits of over 40 s, which went with the overload.

On one machine with 1,000 pretended nodes, the fixed gap took a lone client's route and wake from 1.3 ms to 9.2. So the gap is now also at most three times what the last exchange took, which gives 3.9 ms.

The cost is half a second more until a silent node is declared dead, as much again until others hear of it, and a few milliseconds for each command. A killed process is still noticed at once. The intervals and gaps of fleets under 100 nodes are unchanged.

**Not built.** Heartbeats without replies would save one packet in three, but a reply is how a node notices that the leader has gone. Followers could relay for the leader in batches. That moves the packets to machines
of the same size, and a paused follower would then make half of the fleet look silent.

**An audit that fed the overload.** A compute that reports fewer databases than the rows give it for 5 s is sent all its rows again. In a storm its report is always behind, and that happened 32 times, at about 2,500 rows each.
It is now compared with the least that it has held since it first fell short.
