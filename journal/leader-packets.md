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

The cost is half a second more until a silent node is declared dead, and a few milliseconds for each command. A killed process is still noticed at once. The intervals and gaps of fleets under 100 nodes are unchanged.

**Not built.** Heartbeats without replies would save one packet in three, but a reply is how a node notices that the leader has gone. Followers could relay for the leader in batches. That moves the packets to machines
of the same size, and a paused follower would then make half of the fleet look silent.

**An audit that fed the overload.** A compute that reports fewer databases than the rows give it for 5 s is sent all its rows again. In a storm its report is always behind, and that happened 32 times, at about 2,500 rows each.
It is now compared with the least that it has held since it first fell short.
