# Health by links, and a leader that the fleet doesn't load

**Problem.** The only evidence of health was a heartbeat to the catalog's leader. On 17 machines, a page server that was cut from the store, or a compute that was cut from one page server, two log nodes or the gateway,
held clients for the whole of a 25 s fault. And those heartbeats [kept the leader half busy](../catalog/leader-packets.md) at 351 machines, so they had been slowed, and fail-over with them.

Both have one cure: nodes watch their own links, and tell the leader only what is wrong. [docs/health.md](../../../docs/health.md) has the rules.

## Options

Only the last of each was built.

| question | options |
| --- | --- |
| who gathers evidence? | Every caller reports its time-outs, which puts work on the commit path and can't tell a long query from a cut. Every node pings every peer, which for a gateway is hundreds. One thread reads the links' counters, and pings only those in use |
| whose fault is a silence? | The reporter could be believed, but then a node with a bad line condemns all its peers. Several reporters could be required, as in Rapid, but a cut pair has only one. A witness tries the other end, as in SWIM, and the reporter also tries that node's peers |
| what moves? | The fewest nodes that cover every bad link could be shut out, which costs a quarter of four page servers for one cut pair. Rows could avoid bad pairs, but a database must be reachable from every gateway, so two cut gateways would pass it to and fro. Pairs for page servers and log nodes, and whole nodes for the rest |
| how do nodes hear of a death? | Gossip would spare the leader one message to each node, but takes several rounds. Followers could relay, and a paused one would hide half of the fleet. The leader sends it over a standing call, and uses followers only for a summons that is late |

Verdicts on links aren't stored. A new leader has them all again with the first heartbeats, and the memory that stops flapping is in the nodes.

## Results

In the simulator, over 30 seeds, with [detours](../../../docs/detours.md) off and one database that commits ten times a second: the time from the fault until the last commit that failed or took over 100 ms.

| fault | least, median and most, ms | before |
| --- | --- | --- |
| a compute is cut from the log nodes | 490, 514, 561 | the whole fault |
| a compute is cut from one gateway | 495, 527, 653 | the whole fault |
| a compute is paused | 565, 599, 773 | over 1,750 |
| a compute's packets are each delayed by up to 100 ms (25 seeds) | 967, about 1,300, 1,614 | the whole fault |

A fleet at rest on one machine, one run each. The machine was shared, with a load average of 35 to 60 on 32 cores. The old build was a release build and the new one wasn't, and detours had not been added.

| nodes | the leader's CPU, ms a second | its packets a second | from a pause to the verdict, s | each node's CPU, ms a second |
| --- | --- | --- | --- | --- |
| 17, before | 27 | 257 | 1.5 to 1.7 | 4.5 |
| 300, before | 116 | 3,046 | 1.6 to 1.8 | 2.3 |
| 1,000, before | 164 | 5,168 | 1.6 to 2.0 | 1.3 |
| 300, after | 47 | 487 | 0.6 to 0.9 | 4.0 |
| 1,000, after | 55 | 650 | 0.7 to 1.1 | 3.0 |

About a fifth of that 55 was the leader's tick looking at every node, which it no longer does. With that change, detours and the quick succession of leaders, it was 59 ms and 340 packets at 17 nodes, and 55 ms and 713 packets
at 1,000. So its CPU is flat, though dearer in a small fleet. The packets still grow a little, probably with TCP's keepalives. Each node pays about 2 ms a second for the watch.

With every node on four shared cores and 8,000 wakes offered in 5 s, which took 28 s to serve, no writer was taken over, no node was declared dead or drained, and no link was called cut. That was one run.

## What failed

- **Fixed limits.** At a load average of 130, dozens of links were called slow in two seconds with no fault, and one pair cut. So a node now waits several times as long as any trouble that has lately ended by itself.
- **Learning only from false alarms.** At a load average of 390 a compute was declared dead two seconds after its cluster had started, before anything had been learned. Each node now reports how late its own timer fires, which it
  samples all the time, and gets 50 times that. On a busy machine the verdict therefore takes as long as it used to.
- **Four late pings in a row.** A line with jitter gives a quick ping now and then. Each counted as a false alarm and raised the bar, and the compute was still not drained after 4 s. A score that rises by one and falls by two found it.
- **Three slow log nodes.** A lone database uses three, so the verdict waited for the unluckiest: 1.6 s in a seed where two log nodes and a page server took 0.95 s.
- **Draining the first to complain.** When the benchmark's relay stalled for seconds, every link was slow, and the compute that said so first was drained. Three nodes were then declared dead. Now nobody is drained on account of a log node that
  another machine finds slow too, and a verdict takes 3 s while many nodes have slow links.
- **Comparing on every doubt.** A node that doubts a peer tries eight others. With 1,000 nodes on a starved machine, those pings were late too and set off more: 1,708 changes of a link's condition in one start.
  Only a link that real work uses sets off a comparison now, and the next start had 15.
- **A generous budget for detours.** Behind a relay that stalls all traffic for about 70 ms at each new connection, one cut made every link look silent, and the searches for detours kept it so: in four cuts of six the cluster served almost nothing.
  With 24 vain connections for each process and then one every 3 s, and a way back that keeps its dial, all six failed on a busier machine. With 8 and then one every 8 s, none did in cuts of 24 s, and one in cuts of 60 s, for a cause that was not found. The price is that a paused peer can use up the budget, and
  a cut in the next minute may then be mended by moving work. Where the relay's stall was several times longer, the cluster still stopped.

## What is not settled

- At a load average of 150 to 200, 1,000 nodes on one machine took 34 s to start, and in three tries had not started after 25 to 120 s. The old build took 21 s at a load average of 120. The members got a tenth of a core each, while every node
  searched for a leader ten times a second. That search still grows with the fleet.
- In the run that did start, the first verdict's news woke all 1,000 processes, the leader was replaced, and it changed twice more in 27 s. A new leader used to dial every node, and now dials only those that don't attend it. That was not measured again.
- With writers that commit once a second, a slow compute of three costs about 1% of a 25 s storm's commits, by arithmetic, so their p99 may fall on either side of 50 ms. Taking its databases over would be quicker than draining it, but would leave
  commits in doubt for the sake of a node that still works.
