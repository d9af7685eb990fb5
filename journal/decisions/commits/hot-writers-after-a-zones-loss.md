# Hot writers after a zone's loss

**Problem.** In [the peak](../../measurements/the-peak-on-one-machine.md), hot writers waited up to 6.1 s after a zone was killed and 17.9 s after one was paused. The goal is 5 s, and everyone else waited under 2 s.

The generator was not the cause. It leaves a gateway within 0.3 s of its silence, as a balancer does, and gives up the requests that were under way there. It now also reports hot commits by which of their nodes changed.
Five writers of 1 GiB on six cores of a busy machine then showed at once what matters:

| the writer lost | its longest wait |
| --- | --- |
| its page server | 0.5 s |
| its compute | 5.6 s |
| both | 9.8 s |

## The limit

A writer changes 5,700 random leaves a second. So within about a second of rows it needs nearly every group of its index: 3,000 groups and 510 MB at 8 GiB.

| lost | what must move | least time at 8 GiB |
| --- | --- | --- |
| a log node | nothing, since the other two commit | none |
| the page server | up to 112 MB of records, for which a commit waits only if it misses a page | none |
| the compute | 5,700 leaves a second from the tier, until 1 GB has been filled | the detection, and then one batch of leaves |
| both | the records and then the index, over a link of 200 MB/s | the detection, and 3 s for each such writer on that server |

With placement blind to zones, one hot writer in nine loses both. That is 1.7 for each remaining page server, and several on some. **No tuning brings that under 5 s,** so it must not happen.

## Changes

1. **A large database's compute and page server are in different zones.** Placement prefers that among fit neighbours, and the balancer keeps it.
2. **A prefetch follows its database to a new page server.** One that was sent to a paused server used to wait for 10 s, and each request that needed its leaves for 4 s. A fill's call kept one of the compute's 16 turns for as long.
3. **A database that keeps missing doesn't leave a late server for 4 s.** In the small run, a server was late because of two cold writers, and so lost one of them. Its records were then loaded a second time, on a server with none of its index.
4. **The tier's short reads have threads of their own.** They shared a queue with the hundred or so whole groups that a fill asks for. This was found by reading, after the last run below, and **its gain is unmeasured.**

The first three were measured only together. No writer lost both of its nodes in any of the six losses below, so the first probably gave most.

**Invariants.** Placement and moves only choose among nodes that could have been chosen before. A zone never outranks a node's fitness, or a database's home. A repeated prefetch asks for the same versions of the same history.
So a restore, an erasure, a token and a budget meet nothing new. After a fail-over of the page server, the second home may share the compute's zone. The two then stay together until the database sleeps, or one of them moves.

The price is that all of a large database's page reads cross zones, where two thirds did. And a zone's loss now leaves more writers with exactly one cold node: two in three, against four in nine.

## Where the time goes

Ten hot writers ran on quiet 32-core AMD EPYC virtual machines, with all 18 nodes and the store on one disk, and without link-time optimization. Computes had 2 GB of cache at 8 GiB. Each row is one loss.
The storm was smaller than the brief's share: 50 wakes of 256 MiB in 30 s.

```sh
tidewell-load --tidewell tidewell --up "--node-option compute=--cache-mb=2048 --node-option page=--disk-cache-mb=12000" \
  peak --streamed --population 100 --sizes-mb 256 --schemas shop --wakes 50 --sessions 6 --session-mb 256 \
  --hot-mb 8192 --warm-up 30 --seconds 30 --phases paused,killed
```

| build | tables | the zone was | writers that lost their compute | their p50, p99 and longest, ms | longest of those that lost their page server |
| --- | --- | --- | --- | --- | --- |
| A, with changes 1 to 3 | 2 GiB | paused | 2 | 17, 1,054, 1,272 | 525 |
| A | 8 GiB | paused | 3 | 19, 2,312, 2,712 | 1,889 |
| A | 8 GiB | killed | 6 | 1,742, 6,029, **6,693** | 206 |
| B, with strips, on 22 cores | 8 GiB | paused | 4 | 22, 2,726, 3,285 | 346 |
| B | 8 GiB | killed | 6 | 482, 6,463, **6,865** | 147 |
| B, with computes' and logs' folders in memory | 8 GiB | killed | 3 | 13, 1,056, 1,535 | 43 |

B also has the disk cache's later changes. Beside it, another cluster ran on the other ten cores, from memory.

| step | took |
| --- | --- |
| an election, the verdict and the order to take over | about 0.5 s after a kill, and 0.75 s after a pause |
| fencing the old writer on the log nodes | 15 to 95 ms |
| the new page server's load of 4 to 85 MB of records, beside those steps | 0.3 to 0.9 s |
| the cold compute's leaves, with up to four such writers | the rest: 0.4 to 2.4 s |
| the same with six | 6 s |
| a fill, which no commit waits for | 3 to 6 s, and over 10 s with six |

**Wrong guess:** that larger uploads had made the replay long. It is under a second, and a writer with a warm compute hardly waits for it.

## What stands in the way

Six cold writers of 8 GiB still miss the goal. Both times, four of them were on one compute. In its first 2 to 4 s that compute got 3,000 to 15,000 pages a second, where those four need 23,000.
It used half a core meanwhile, and the page server that probably served it used 2 to 3.5, so they were waiting. The other compute was then filling at 80,000 to 150,000 pages a second, on the same disk.
Once its own fill ran, at up to 200,000 pages a second, its commits only held even until that had nearly ended.

So the likely causes are the one disk, which must take up to 6 GB and give 3 GB, and misses that queue behind fills. Neither has been isolated, since the run with folders in memory happened to have only three cold writers.
Next to try: measure the fourth change, hold fills back while a database's own misses are late, and spread take-overs by their load.

| option | outcome |
| --- | --- |
| *Strips:* read a deep stack's short blocks 256 KiB at a time, once four of them have been wanted | Built, and taken back by the commit "Take strips back". It saved requests in a test, but six cold writers waited no less. Their stacks were still shallow, so it may yet pay after minutes of writing |
| Keep a second page server warm for each hot writer | Not built. It doubles the replay and the tier's bytes, and the cold compute would remain |

## Stalled uploads

Five writers on small logs showed that page servers' memory for records was wholly used during a stall. A log node that is short of room makes every database's ingest urgent, so heavy writers took the last quarter, which is kept for readers.
A light writer that then failed over, or missed a page that it had lately changed, would have waited until the store was back. Now a log's plea counts for nothing during an outage, and large databases leave the last eighth.

The phase also used to end three seconds after writers began to wait. It now holds the logs full for 30 s. [The run](../../measurements/the-peak-on-one-machine.md#stalled-uploads) at the default sizes of logs and memory passed.
