# Where the time went in 0.4.0

## The questions for real machines

1. At full count, how far are a wake, a first page and a commit from the least time that the hardware allows, and what do the typical one and the slowest 1% wait for? No run at that count has had hot writers, or has measured what its machines did.
2. What gives first at two and four times the brief's wakes, and when a zone is lost at such a rate?
3. Do three storage machines that each carry their whole share of the brief keep the goals of `peak`, in all its phases? Do nine carry three times as much?

One machine can answer none of them, since its nodes share their cores, their disk and a network that costs nothing.

## At full count

375 virtual machines with 1,052 AMD EPYC cores were in three zones, with TLS between nodes. The build was b24ee4d9 with [the gateways' phase counters](../../docs/monitoring.md#where-the-time-goes), in the `optimized` profile.
Each machine sampled its kernel's counters and its nodes' metrics every 2 s. Every figure in this section is from one run, measured at full count.

| role | machines |
| --- | --- |
| log node and page server | 300 of 2 cores |
| gateway and compute | 30 of 8 cores |
| catalog | 3 of 8 cores |
| stand-in store, outside the zones | 32 of 4 cores |
| generator | 10 of 6 cores, each with a gateway in every zone |

```sh
tidewell-load --connections 15000 peak --streamed --compressibility 32 --schemas shop,wiki --sizes-mb 1024:30,3072:35,10240:28:wiki,51200:7:wiki \
    --population 120000 --made --by-hand --cold-every 1 --shares 100 --wakes 300 --sessions 3 --writers 200 --hot 0 --session-mb 1024 \
    --warm-up 20 --phases calm,calm,paused --surges 1,4,2 --run NAME --shard I/10       # and once with --writers 197 --hot 3 --hot-mb 1024 --warm-up 40
```

| of the brief | reached |
| --- | --- |
| 400,000 databases of 1 to 50 GiB | all, as copies that share their bytes on the stores' disks. The storms drew from 120,000 of them |
| 30,000 wakes in a minute, and 20,000 writers | all. 300 of the wakes were whole sessions, on applications of 1 GiB |
| 3,000 hot writers | **300, in one run, on tables of 1 GiB.** All of them would need 300 such computes, which is more cores than could be had |
| footholds | **none: the disk tiers were off, and every wake was fully cold.** A server's 100 woken databases need 52 GB for them, and its disk had 25 |

These machines are slow in two ways of their own. Their hosts withheld up to half of their CPU time. And their traffic passes through tunnels: a round trip took 2 ms at best, and between ten quiet pairs its median was 2.0 to 5.2 ms and its p99 4.5 to 37. A sync took 0.15 ms.

### The time, beside the limit

Waits are in ms, as the generators saw them. The loop is open, so the job takes its minute unless it falls behind. All ten generators had their last answer in the storm's last second.

| | limit, p50 / p99 | how it is counted | p50 / p99 / longest | times the limit | beside 300 hot writers |
| --- | --- | --- | --- | --- | --- |
| a cold wake | 275 / 490 | two rounds of the store, each the quicker of two draws from 50 to 300, and seven round trips of 2 | 393 / 728 / 1,598 | 1.4 / 1.5 | 401 / 914 / 2,208 |
| a cold first page | 340 / 555 | a wake that brings every page, and eleven more statements of three round trips | 1,293 / 4,891 / 7,205 | **3.8 / 8.8** | 1,419 / 4,176 / 4,637 |
| a commit | 6.3 | three round trips, a sync, and 0.1 of SQL | 10.6 / 53 / 753 | 1.7 / **8.4** | 17 / 175 / 1,903 |
| a hot commit | 10 | the same, with 3.5 of SQL | | 2.7 / **80** | 27 / 799 / 6,947 |

Size hardly matters: the p99 of a row by its key was 682 at 1 GiB and 764 at 50. With the round trip that was measured, 3.3 ms, a commit's limit is 10.2, which the typical one meets.

**The last column is of seven generators in ten.** Each had to send 105 MB/s through its tunnel, and the hosts of the other three withheld up to 4 of their 6 cores. Those fell up to 82 s behind, on their own side of the gateways, which held no request for over 13 s.
All ten together had p99s of 17 s for wakes, 22 s for commits and 71 s for hot commits, and 92% of the hot rows committed. No answer was wrong in any run, and every acknowledged commit was read back from cold.

### One request's phases

These are the means of the requests in one band of waits, in ms, from all gateways. They leave out the client's own round trip. *Typical* is the band with the median, and *slowest* is the band in which the slowest 1% begin, or a later one.

| request | band, and its share | route | start, hops and queues | SQL | pages | lock | log |
| --- | --- | --- | --- | --- | --- | --- | --- |
| wake, typical | 205 to 410, 55% | 11 | 158 | 0.4 | 159 | 0 | 1.5 |
| wake, slowest | 410 to 819, 39% | 22 | 237 | 0.5 | 228 | 0 | 2.6 |
| | over 819, 0.3% | 50 | 498 | 0.5 | 350 | 0 | 4.3 |
| a session's later statement, slowest | over 819, 49 of them | | 40 | 1.3 | 1,120 | 0 | 0 |
| commit, typical | 6.4 to 13, 40% | | 2.9 | 0.1 | 0 | 0 | 6.1 |
| commit, slowest | 26 to 51, 2.6% | | 17 | 0.2 | 0 | 0 | 17 |
| | 51 to 102, 0.4% | | 42 | 0.2 | 0 | 0.2 | 25 |
| | 205 to 410, 0.02% | | 222 | 0.5 | 0 | 4.6 | 37 |
| hot commit, typical | 13 to 26, 48% | | 7.9 | 3.5 | 0 | 0.1 | 6.9 |
| hot commit, slowest | 205 to 410, 0.8% | | 73 | 8.3 | 34 | 124 | 48 |
| | 1,638 to 3,277, 0.08% | | 118 | 6.7 | 1,762 | 365 | 13 |

A wake's start waits for the head, which is the store's first round, and for the catalog's command beside it. Its pages are the second round. A first page is a wake and then such later statements.

### Across machines

No machine finishes a phase of an open loop before another, so these are each machine's mean for a phase, in ms, in the run without hot writers.

| phase | p50 / p99 of all | half of the machines | 90% | the last | why the last was last |
| --- | --- | --- | --- | --- | --- |
| a catalog's command | 21 / 184 | | | | one leader. Its mean was 11 while its host withheld one core, and 30 to 90 at the peak, with 3.5 withheld |
| a compute's start | 114 / 378 | 111 | 120 | 129 | hardly slower |
| a page server's read | 63 / 600 | 91 | 107 | 179 | its host withheld 41% of its CPU |
| a log node's sync | 0.37 / 5.2 | 0.49 | 1.06 | 2.05 | the same, at 42%. Across the 300, a sync's time follows withheld time with a correlation of 0.95 |
| a page server's upload | 302 / 861 | 316 | 357 | 438 | its host withheld 27% |
| a gateway's whole wake | 370 / 812 | 390 | 398 | 406 | hardly slower |

The percentiles of all are read from buckets that double, so they are rough.

### What the machines did

These are the shares of the median machine's CPU time during the storm, in %, and the 90th in brackets. The kernel's share is mostly sending, since it includes the tunnel's packets. The columns are medians by themselves, so they needn't add up.

| | computing | kernel and sending | waiting for disk | withheld | idle | MB/s in / out | disk busy |
| --- | --- | --- | --- | --- | --- | --- | --- |
| storage | 6 (7) | 17 (20) | 1 (2) | 6 (22) | 70 | 4.5 / 0.4 | 6 (10) |
| beside hot writers | 9 (12) | 19 (23) | 2 (2) | 5 (17) | 65 | 10 / 5.5 | 8 (12) |
| gateway and compute | 7 (9) | 15 (16) | 0 | 9 (24) | 70 | 3.0 / 2.1 | 4 (7) |
| beside hot writers | 23 (31) | 21 (24) | 0 | 12 (35) | 45 | 80 / 94 | 6 (14) |
| the catalog's leader | 11 | 19 | 1 | 28 | 42 | 1.6 / 6.1 | 15 |
| store | 2 (2) | 9 (11) | 0 | 7 (19) | 84 | 1.0 / 45 | 4 (6) |

**The machines mostly waited:** wakes for the store, and commits for the network. SQL is a thousandth of a wake, and a hundredth of a commit.

- **Wakes** are within twice their limit. The slowest drew badly in both rounds.
- **First pages** are not. Their slow statements spend over 95% of their time waiting for pages. [Footholds](../../docs/homes.md) exist for that, and were off.
- **Commits'** tail is half in the log's round trip and half in the other hops, as the bare network's own p99 would have it. Syncs are a small part. The few of over 200 ms waited outside any phase that is counted, as a commit does while its database moves.
- **Hot commits'** tail is writers that miss pages in the middle of the run, and the commits that queue behind those for the lock. The balancer moved 7 databases a second between page servers, and 29 between computes, with no fault. I didn't trace a slow writer to its move.

### Past the brief

| | wakes | commits | first pages |
| --- | --- | --- | --- |
| 30,000 wakes, as above | 393 / 728 / 1,598 | 10.6 / 53 / 753 | 1,293 / 4,891 / 7,205 |
| 119,100 wakes | 439 / **2,193** / 10,109 | 13 / 85 / 2,191 | 1,495 / 4,045 / 4,858 |
| 59,700 wakes, those due before the leader's zone was paused | 367 / 2,251 / **11,403** | 13 / 57 / 4,379 | 1,446 / 6,275 / 8,294 |
| those due in the 30 s after it | 530 / **2,273** / 4,444 | 17 / 2,654 / 4,903 | 1,686 / 5,685 / 5,710 |

**Four times the brief's peak holds, but what follows it does not.** At 4,000 wakes a second the p99 was still 733, and the stores sent 6.8 GB/s. The p99 of 3 s came 20 to 30 s later, at a third of that rate.
By then the storm's own databases were being suspended and uploaded, and that gave the catalog 6,000 to 7,000 commands a second. Their mean wait rose from 20 ms to 500, and a slow wake's route from 30 ms to 500.

The leader's process used 2.4 cores, and its tunnel 0.7, while its host withheld 3. No function had a tenth of its profile, and no thread was full. It changed three times in 8 s, twice because it found its own links slow.
Both times it handed over to the other member with the lower number, whose host withheld as much, while the third member's withheld almost nothing. A leader now chooses the quickest heir, which only a unit test shows. The longest wakes waited 5 s for pages, which I didn't trace.

**A zone's loss at twice the brief's storm is also the leader's.** A member led after 0.5 s, and answered 9,000 to 11,000 commands a second for the next 10 s, each in about 200 ms. A slow commit spent 98% of its time waiting for its take-over.
One wake that was under way at the loss took 11.4 s, and I don't know why. The next longest took 4.9.

## Density

**The answer is no, on these machines.** Nothing was lost or wrong, but hot writers missed every goal, and most other figures missed theirs. Until a zone was lost the storage machines were over half idle, and the computes were the limit.

Two clusters ran side by side, on machines like those above, at 059da2dd in the `optimized` profile. Every figure is from one run, measured for each machine.
A *share* was a storage machine of 8 cores, a gateway and compute of 8, a generator of 4 and three stores of 2. One cluster had three shares and the other nine.

```sh
tidewell-load --connections 15000 peak --streamed --compressibility 32 --schemas shop,wiki --sizes-mb 128:30,384:35,1280:28:wiki,6400:7:wiki \
    --shares N --population 1333×N --session-mb 1024 --hot-mb 1024 --warm-up 30 --stall-seconds 150 --by-hand --run NAME --shard I/N
```

The rates and counts were whole, and **the databases had an eighth of the brief's sizes.** Tiers had 14 GB, which held the woken databases' footholds, and logs 4 GB a machine. Page servers had their default memory.
These things were not as the brief or the tool would have them:

- A segment needs three log machines, so three can't lose one. Each of the three ran two log nodes, under two `--machine` labels.
- Computes had `--cache-mb 1024` for the first phase on three machines. I then restarted all computes with 4096, to take them out of the question. That failed, since the hot tables grow at the full rate, to about 3 GiB by the end.
- On nine machines, that restart fell in the first seconds of the warm-up, and my kill came 6 to 8 s after the peak.
- No cache was restarted between phases, and the store's 200 MB/s for each page server was split evenly among its three stores.

Waits are p99s in ms, and a pair is three machines / nine. Bold figures miss a must.

| | first answer | idle first page | commit | hot commit | hot rows committed, % | longest first answer or ordinary commit |
| --- | --- | --- | --- | --- | --- | --- |
| must, before any fault | 600 | 1,200 | 50 | 150 | 95 | |
| calm | **904** / **635** | **3,449** / **2,916** | **186** / **104** | **52,000** / **15,000** | **88** / 101 | 1,104 / 885 |
| before the pause | **1,519** / **1,077** | **4,018** / **4,069** | **352** / **92** | **70,000** / **64,000** | 100 / **88** | 2,177 / 2,494 |
| uploads stalled for a minute | 836 / 1,243 | 4,395 / 4,968 | 164 / 233 | 66,000 / 101,000 | 91 / 76 | 1,326 / 4,067 |
| must, after a zone's loss | 2,000 | | | 5,000 | | 5,000 |
| after the kill | 1,989 / 1,996 | 8,790 / 13,443 | 485 / 1,560 | **37,000** / **39,000** | 77 / 72 | 2,236 / **5,046** |
| after the pause | **7,295** / 1,575 | 22,659 / 7,602 | 1,167 / 642 | **42,000** / **39,000** | 33 / 84 | **7,811** / 2,288 |
| that zone still paused | 1,012 / 2,159 | 5,136 / 6,062 | 256 / 351 | 70,000 / 70,000 | 27 / 39 | 1,036 / 3,365 |
| after it resumed, as zombies | 860 / 1,234 | 3,234 / 3,901 | 139 / 380 | 40,000 / 40,000 | 29 / 56 | 930 / 3,015 |

A hot commit that isn't sent 10 s after the storm's end counts as missed, so those waits are lower bounds. Rows of a backlog count when they commit, so a share can pass 100.
The calm medians on nine machines were 225 for a first answer, 803 for an idle first page, 26 for a commit and 76 for a hot one. Three times the machines gave no worse figures, but with such misses that says little of scaling.

### Where it went

These are the calm phase's means on nine machines, in ms. The limits are counted as above, with one round of the store for an idle database.

| request | limit | band, and its share | route | start, hops and queues | SQL | pages | lock | log |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| wake, typical | 135 | 102 to 205, 24% | 13 | 91 | 0.6 | 41 | 0 | 1.3 |
| wake, slowest | 285 | 410 to 819, 4% | 12 | 218 | 0.5 | 238 | 0 | 4.7 |
| a statement that fetches, slowest | 285 | 410 to 819, 3% | | 95 | 1.0 | 386 | 0 | 1.9 |
| commit, typical | 6.3 | 13 to 26, 40% | | 7.3 | 0.1 | 0 | 0 | 11 |
| commit, slowest | 6.3 | 51 to 102, 5% | | 34 | 0.2 | 0 | 0 | 30 |
| hot commit, typical | 10 | 51 to 102, 8% | | 35 | 7.3 | 4.2 | 14 | 15 |
| hot commit, slowest | 10 | 1,638 to 3,277, 2% | | 1,683 | 9.4 | 179 | 57 | 23 |

Sixteen more wakes took 6 to 8 s, mostly for the lock, so they seem to be hot writers' own. The rest of a hot commit's 15 s was spent at its client, behind the 32 that a writer may have under way.

| % of CPU time: median machine (the worst) | computing | kernel and sending | waiting for disk | withheld | idle | MB/s in / out | disk busy |
| --- | --- | --- | --- | --- | --- | --- | --- |
| storage, of nine | 13 (20) | 15 (20) | 2 (3) | 5 (25) | 61 | 69 / 54 | 29 (40) |
| storage, of three | 11 (17) | 13 (15) | 3 (8) | 10 (48) | 56 | 56 / 50 | 30 (58) |
| compute, of nine | 27 (66) | 17 (21) | 0 | 5 (44) | 33 | 80 / 100 | 7 (34) |
| compute, of three, with 1 GB | 43 (48) | 19 (21) | 1 | 25 (64) | 12 | 64 / 86 | 71 (80) |

Across the nine, a page server's mean read took 79 ms on the median machine and 236 on the last, which took the most records. A sync took 0.45 and 1.45, and the last one's host withheld most.

### Each miss's cause

- **Hot writers start cold in each phase, and their compute can't work off the backlog.** A compute takes 1.9 cores for ten warm writers whose indexes fit its memory. With 1 GB it took 4.2, and read 37,000 pages a second from its disk. While its writers read that disk or cold pages, a full compute committed what 16 to 23 of them send, and less if its host withheld cores. Its profile was flat.
- **They lay unevenly, and stayed so.** After my restart the nine computes had about 21, 20, 20, 10, 10, 10, 4, 0 and 0. Later phases were as uneven, since computes whose hosts withheld most were passed over for their slow links. The balancer moved one primary in 90 s.
  By reading, it has two reasons. Seven computes of nine had a link that had lately been slow, and so got no work, though only three were blamed for that. And a warm primary stays until its compute's load is 2,500 for each core, which takes about twenty hot writers.
  Since then, a link that is only recovering keeps work from just the node that is blamed for it. The balancer's model shows that, and no run on real machines has. The second reason stands.
- **Ordinary commits** share those computes and their tunnels. Their time is in hops and the log's round trip, and a sync's p99 was 4 ms.
- **Idle first pages** make about ten statements, each through those same queues, and the slowest wait for the store several times. Even with no queue they come [close to their must](the-peak-on-one-machine.md).
- **After a zone's loss, page servers are the limit too.** Cold hot writers queued up to 16,000 reads on one, which used five cores, and its mean read took 5 s. In the worst run the other survivor's host withheld half of its CPU, and it served almost nothing. That is the 7.3 s of the first answers.

**Page servers also passed their memory budget** of 2.0 GB. Their resident size reached 2.1 GB when calm, 3.2 in the stall, and 3.0 to 4.3 after a zone's loss. I didn't find what held it.

### Branches, on the nine

Afterwards one team made and deleted 1,000 branches a second for 45 s, through three of the nine gateways (`branches --rate 1000 --seconds 45 --writers 200 --cold-rate 10 --population 1000 --sizes-mb 8`). The cluster kept up.
The wait for the first write was 909 / 2,057 / 2,562 ms. Others' wakes had a p99 of 606, and their commits 59. The leader answered 13,800 commands a second on 2.5 cores, and took 28,000 TCP segments a second, the tunnel's included.
A fleet this narrow shares more packets, so that doesn't answer [the question for 300 machines](count-a-third-time.md#1000-branches-a-second-are-still-too-many).

## What stands in the way

Wakes are within twice their limit at full count, and the store's two rounds are nearly all of that. Commits' tails can't be told from these machines' own, whose bare round trips have a p99 of up to 37 ms. That needs machines that keep their cores.
Hot writers are the open problem: a compute has too little to spare for one that is cold, and nothing places them by what they will cost.
