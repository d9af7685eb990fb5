# Few peers for each node, however large the fleet

**Problem.** Commits scaled at 73% of linear on 93 machines. A page server was chosen from the whole fleet, so every page server followed every log node and
served every compute. Besides the connections, a network may be slow to carry a packet to a peer that hasn't been used lately.

**Options.** Only the last was built.

1. Fixed cells of computes and storage machines. They need configuration, or a stored assignment, and a cell can fill while others are empty.
2. A hash of the name, for each role. Peers are few only if the roles' hashes agree, and [hashing lost to load](hot-spots.md) before.
3. Choose the log nodes by the page server. A page server then follows only three, but a compute's commits, which are the frequent messages, go to more.
4. A ring for each role, in which a node prefers those whose stretches overlap its own. Everyone works it out from the fleet, so nothing is stored or sent, and
   the choice by load stays, within a window that widens when it must. Ranks, not hashes, set the stretches, so the shares are exactly even.

A compute already had a stretch of log nodes, but twice as wide as its share. The ring is ordered by machine, so its log nodes and page servers are the same machines.

## 1,000 nodes on one machine

40 gateways, 356 computes, 300 log nodes and 300 page servers on 12 cores, and the catalog on two more. 2,500 cold wakes in 12 s, beside 2,000 writers, spread over
all the gateways. One run each. Other work landed between the two, so the times aren't placement's alone.

| in the storm | before (b2d1a8a) | after (55998fc, before its last rebase) |
| --- | --- | --- |
| connections, log node to page server | 12,122 | 2,037 |
| compute to page server | 4,467 | 1,232 |
| compute to log node | 2,202 | 2,388 |
| gateway to page server | 300 | 1 |
| gateway to compute | 12,049 | 11,252 |
| packets a second, log node and page server | 7,263 | 3,097 |
| packets a second among the catalog's members | 7,116 | 2,837 |
| the leader's CPU, at rest / in the storm | 16% / 57% | 28% / 54% |
| evicting 2,500 databases and reading a third back from cold | 6.8 s | 2.1 s |
| cold wake by key, p99 | 812 ms | 582 ms |
| writers' p99 | 106 ms | 35 ms |

The first two rows were still growing before, with the number of awake databases; now they are bounded. Twice that rate of wakes, with the catalog sharing all 14 cores, saturated
them: the leader changed four times and wakes took 7 s, though every answer was right. A repeat at c45a62f, on cores that two fault runs were also using, was starved in the same way: wakes took 22 s, it was stopped unfinished, and the widening
windows gave a compute up to 18 page servers. The leader's cost at rest rose along with its packets, from 8,000 to 13,800 a second for all members: each node now reads each member's clock once a second. Those were [cut later](../catalog/leader-packets.md).

### Again, with room

[The figures](../../measurements/earlier-figures.md#1000-nodes-on-one-machine) are from an idle machine's 32 cores, of which the run used about ten on average. Two more tries on 12 cores of a busy machine were starved, with wakes of 15 and 30 s and
every answer right. A sixth of their CPU was the executor's watchdog, which ticks five times after each lone message. That matters only when hundreds of nearly idle processes share cores, and was left.

The starved repeat's folder had grown from 151 MB to 4.9 GB. That is no fault. A log node allocates a whole file at its first record, 1/128 of its limit, and 300 files of 16 MiB are 4,800 MiB. The log folders held
4,802 MiB in the storm, and 2 MiB a few seconds after the last upload.

### Every gateway to every compute

With clients spread over all gateways there were still 12,000 such connections. The total grows with the square of the fleet, but no machine pays the total: a gateway has at most one for each compute, and a compute one for each gateway.
A gateway with about 300 of them grew by 9 MiB, its clients and routes included, and an idle one costs a keepalive every 15 s. What is lost is batching, which on 60 machines moved the writers' p99 from 31.5 ms to 40.3.
Passing a request to the gateway beside its compute would bound the connections, at the price of a hop for every request, so it was left. A balancer that hashes on the name avoids them. The limit is the gateway's file descriptors, which
must allow one for each compute besides its clients.

## The rest of what grew

| | what was done |
| --- | --- |
| an evict went from the gateway to every compute and page server | the row lists who has had the database, and the leader, which has a connection to each, tells them. Having the old home drop its cache at each move was set aside, since a missed message would leave a later wake warm |
| a gateway talks to every compute | a database first wakes beside the gateway that asks. That helps only if its requests keep to that gateway, as the table shows: clients there were spread over all |
| each gateway asks for each route | that remains. A route that is found no longer waits for a round of confirmation, which was most of its messages, and a round trip of every wake |
| two connections to each catalog member | left. It is linear, at 4,000 in all at rest. One to each follower is wanted: without it, every node dials a new leader just as that starts to count silence |

## Wrong guesses

- *Placement made warm wakes cold.* Their p99 had been 653 ms on 111 machines. With the old code on 90 local nodes, 400 warm wakes beside a cold storm had a p99 of 11 ms.
  With a quarter of the computes and page servers stopped for 90 ms in every 120, it was 96 ms, and none was cold. So the cause is unknown. That p99 and its maximum of 1,397 ms are close to the sums of
  TCP's first resend times, and other generators may have been evicting or joining at that moment. One real flaw was found by reading: the emptiest node was filled to the very limit at which its
  cached databases were turned away. New databases now stop short of it, and a metric counts the wakes that leave their cache.
- *Heat alone can level the shares.* Heat includes a node's backlog. With one-thread page servers near saturation, the backlogs raised the limit, and one server
  took 1.75 times the mean. Recent placements now have a limit of their own.
