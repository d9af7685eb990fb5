# A lost zone at full count, again

## The question for real machines

With 300 storage machines and 400,000 databases, does a zone's loss at the peak of a storm leave no database waiting over 5 s?

[The last such run](full-size.md) made some databases wait 51 s, and a few then refused to suspend. Bugs with those symptoms have been fixed since, and [one machine](checks-of-0.3.0.md#a-zone-lost-in-a-storm) with 35,000 awake databases now stays under 3 s.
One machine can't show what 600 storage nodes do to the catalog's leader, or to each other's links, when a third of them fall silent together. So the question needs the full count of nodes, but only small machines for them.

## The cluster

It had 359 virtual machines with 874 cores, in three zones, with round trips of 2 ms and TLS between nodes. The build was e226daab in the `optimized` profile, so it had no footholds. The log nodes also had the fix below.

| role | machines |
| --- | --- |
| log node and page server | 300 of 2 cores |
| gateway and compute | 18 of 8 cores |
| catalog | 3 of 8 cores |
| stand-in store, outside the zones | 32, all but one of 2 cores |
| generator | 6 of 6 cores, each with a gateway in every zone |

```sh
tidewell-load --connections 15000 faults --streamed --compressibility 32 --schemas shop,wiki --sizes-mb 1024:30,3072:35,10240:28:wiki,51200:7:wiki \
    --population 400000 --wakes 30000 --seconds 60 --writers 20000 --sessions 60 --session-mb 1024 --cases none --peak-at TIME --run NAME --shard I/6
```

There were no hot writers. Each process of the leader's zone got SIGSTOP at the peak, from a timer on its own machine.

## The answer is no

Each column is one run, measured at full count, as p50 / p99 / longest in ms.

| | beside 20,000 more that were awake and quiet | without those |
| --- | --- | --- |
| cold wakes | 893 / 16,507 / 33,915 | 650 / 8,421 / 12,935 |
| commits | 42 / 14,377 / 34,013 | 31 / 7,180 / 14,803 |
| first pages after an import, p50 / longest | 9,044 / 39,354 | 5,235 / 21,266 |
| commits read back from cold, while the zone was lost | all | all |

Every request was answered, no answer was wrong, and every database suspended when asked. So the earlier run's stuck databases are gone. But the p99 is worse than in that run, and the cause is now one that all databases share.

The quiet databases of the first run were left over from a start that missed its time. In that run the lost zone's gateways were resumed for the final check, because the generator sends all its management calls to its first gateway. The whole zone was resumed before the second run, so its computes came back as zombies, and it was healthy again without an operator.

## The catalog's leader is the limit

These are the second run's figures for single seconds, from the new leader's and the computes' metrics.

| seconds after the loss | 1 | 2 | 4 | 6 | 9 | 12 | 16 | 20 | 30 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| commands answered | 1,358 | 988 | 3,793 | 2,784 | 4,356 | 2,484 | 5,026 | 3,162 | 3,693 |
| their mean wait, ms | 76 | 640 | 1,264 | 1,900 | 2,082 | 2,424 | 1,161 | 376 | 134 |
| Raft entries | 42 | 6 | 8 | 6 | 8 | 7 | 11 | 13 | 33 |
| chores under way, thousands | 3 | 20 | 41 | 42 | 48 | 49 | 46 | 40 | 23 |
| take-overs finished | 0 | 0 | 0 | 466 | 2,118 | 99 | 133 | 141 | 358 |

A member led after half a second, and the zone's nodes were judged dead within 3 s. From then on the leader applied about seven full entries a second, which is 4,000 commands. **The storm alone had needed 3,000 to 5,000 a second,** for 900 wakes, so there was nothing to spare for 10,000 take-overs and the new page servers of a third of all awake databases.
A take-over needs two commands in turn, and each waited for 2 s.

The leader's workers used three of its eight cores, and a follower's 0.7. So the limit is work in series, and not the machine. About a fifth of the leader's profile was look-ups in ordered maps, with their comparisons of keys, and a tenth the kernel's work for contended locks. The profile had no call graphs.
Applying an entry, placing a wake and reviewing a row all take the one lock of the leader's desk.

### What has changed since

The example `desk` of `tidewell-catalog-state` times that lock's work in such a fleet. The nodes are now found by hash, and a review no longer lists a compute's silent links unless one is cut. Every choice is the same as before. These are single runs on a busy machine, and haven't been repeated on real machines.

| µs | before | after |
| --- | --- | --- |
| a wake's placement, while most nodes are fit | 30 | 14 |
| the same while a slow leader finds most unfit | 55 | 23 |
| a row's review | 10 | 2.8 |

### What is left to try

1. Count the commands by kind. A cold wake seems to cost four, with its suspend and upload, and those that no client waits for could wait for the take-overs.
2. Answer a take-over that a client waits for before those of quiet databases, and before new page servers for databases that read nothing.
3. Assign a dead page server's rows in one command. [The last study](../decisions/catalog/mass-failure.md) judged that not worth it, for a tenth of the fleet.
4. Each verdict on a node's links reviews all its rows again, and wakes every chore that is pausing. There were 283 such verdicts in the first run, and 671 changes of standing.
5. Read the table outside the desk's lock.

## A new log node could never join a large fleet

The 282 storage machines that joined for the run never all became healthy. Fifteen log nodes each used a whole core and 2 GB, and the leader handed over three times in 20 s because its links seemed slow.

Each log node gives its lasting notes to every newcomer. After 400,000 copies, each had a full ring of 8,192, and newcomers passed on what they had been given. A newcomer needs about 40 ms for a ring, by its bytes received and its CPU. With 300 gifts at once it answered none within the 4 s that a giver waits, so all were sent again, for ever.

**My first cure made it worse.** I restarted the log nodes, since a node gives nothing to those that it finds as it starts. Then 42 were unhealthy. A fleet comes in parts of 256 nodes, and each node took all beyond the first part for newcomers.

Now a node waits for the whole fleet before it looks for newcomers. It gives each only its share of eight rings, with the marks that the newcomer would have raised as it overwrote the rest, and it gives to eight at a time. A fleet of up to nine log nodes behaves as before.
After a restart with that change, all 300 were healthy within 20 s, each using under a tenth of a core. That shows the restart. A join of new nodes hasn't been repeated at this size, and only the share has a test in CI.

[The leader has since been rebuilt](../decisions/catalog/a-leader-that-keeps-up.md), and the question [asked a third time](count-a-third-time.md).
