# Where the time goes

## The questions for real machines

[The last runs](where-the-time-went-in-0.4.0.md) missed every goal for hot writers and idle first pages once each storage machine carried its whole share of the brief.

1. With whole shares and no fault, is an idle first page's p99 within a second, and a hot commit's within 500 ms from a minute after the writers' start? What do the slowest wait for?
2. What happens to both when a zone is killed or paused? Three shares are the fewest that can lose a zone.
3. At full count, with footholds on, how far are a wake, a first page and a commit from the least time that the hardware allows? No run at that count has had footholds.

One machine can answer none of them, since its nodes share their cores, their disk and a network that costs nothing.

## The answers

1. **Hot commits are within their aim, at a p99 of 39 ms. Idle first pages miss their must, at 1,322 ms.** On the same machines 44b444fa gave 36 and 70, and 1,003 and 2,234. So these runs show no gain over it.
2. After a zone's loss hot commits wait 14 to 25 s, and idle first pages 6 to 14 s. Both miss. After a kill the typical hot commit is far quicker than 44b444fa's, and the slowest are not.
3. At full count the typical request is within three times its limit, but for first pages. The slowest 1% are 3 to 145 times theirs.

No answer was wrong in any run, and every acknowledged commit was read back from cold, while a lost zone was still lost.

The machines were virtual, with AMD EPYC cores, in three zones, with TLS between nodes. Their traffic passes through tunnels on their own cores, with round trips of 1 to 2 ms at best, and their hosts withheld up to half of their CPU time.
Each machine sampled its kernel's counters and its nodes' metrics every 2 s. Every figure is from one run, and waits are in ms.

The build was 2c54fe47 in the `optimized` profile, with two changes that aren't committed. The generator printed each first page's statements. And aged evictions, which only the set-up makes, skipped [a pause that can make them crawl](../bugs/open/bug-copier-keeps-itself-strained.md).
The few changes to the code after that commit haven't run on these machines.

## Whole shares

Three shares took 21 machines with 84 cores. Each had a storage machine of 8 cores, a gateway and compute of 8, a catalog member of 2, a generator of 4 and three stores of 2. These figures are measured for each machine.

```sh
tidewell-load --connections 15000 peak --streamed --compressibility 32 --schemas shop,wiki --sizes-mb 128:30,384:35,1280:28:wiki,6400:7:wiki \
    --shares 3 --population 3999 --session-mb 1024 --hot-mb 1024 --warm-up 60 --by-hand --made --phases calm,killed,paused,resumed --run NAME --shard I/3
```

The rates and counts were whole, and **the databases had an eighth of the brief's sizes.** Computes had a cache of 8 GiB, which is the default for their 32. Page servers had their default memory, and tiers of 17 GB, which held the woken databases' footholds.
Each storage machine ran two log nodes under two `--machine` labels, so that two zones have three. No cache was restarted between phases. The hot writers start cold in each phase, on tables that have grown by 0.3 GiB in each.

| p50 / p99 | first answer | idle first page | commit | hot commit | hot rows committed | longest hot commit of the cold start |
| --- | --- | --- | --- | --- | --- | --- |
| the limit | 135 / 285 | 285 | 6.3 | 10 | | |
| must, with no fault | 600 | 1,000 | 50 | 500 | | |
| calm | 110 / 518 | 586 / **1,322** | 11 / 24 | 20 / 39 | 100% | 8,593 |
| the same on 44b444fa, an hour before | 117 / 560 | 559 / **1,003** | 9.6 / 22 | 18 / 36 | 100% | 7,148 |
| and half an hour after | 159 / 514 | 596 / **2,234** | 13 / **53** | 19 / 70 | 100% | 18,285 |
| the 30 s after a kill | 362 / 3,318 | 2,279 / 6,459 | 25 / 300 | 64 / 13,492 | 93% | 20,890 |
| the same on 44b444fa | 392 / 2,662 | 2,163 / 11,370 | 69 / 228 | 2,712 / 12,083 | 84% | 15,254 |
| the 30 s after a pause | 931 / 6,795 | 5,919 / 14,000 | 37 / 376 | 442 / 22,577 | 80% | 36,995 |
| that zone still paused | 270 / 5,726 | 1,959 / 17,252 | 24 / 366 | over 40,000 / 69,000 | 49% | over 124,000 |
| after it resumed, as zombies | 223 / 1,684 | 1,120 / 3,910 | 23 / 93 | over 24,000 / 39,000 | 78% | |

A calm storm has 54 idle first pages, so their p99 is the slowest. A hot commit that isn't sent 10 s after the storm's end counts as missed, so the last two rows give lower bounds. The last column is of that phase's start, before its fault.

**The last runs' 15 s for hot commits doesn't repeat on 44b444fa.** Those runs had computes with 1 to 4 GiB of cache, a restart in the warm-up, and a storm that began after 30 s, which is before a slow cold start has ended.
Two runs of one build differ by a factor of two, with what the hosts withhold, so only large differences count. After the kill 44b444fa had nearly all its writers on one compute, and a page server reached 2,464 MiB.

Two earlier builds also ran. The first was on other machines, whose hosts withheld up to a third of the storage machines' CPU time.

| p99 | calm: idle first page | hot commit | after a kill: first answer | idle first page | hot commit | hot rows | a page server's peak, on 1,920 MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a0134f69, before the work on speed | 1,821 | 97 | 2,150 | 9,617 | 37,945 | 52% | 3,380 |
| 4e5b3c13, whose calm figures are of the 30 s before its kill | 2,599 | 48 | 1,367 | 6,857 | 13,263 | 87% | 2,720 |
| 2c54fe47 | 1,322 | 39 | 3,318 | 6,459 | 13,492 | 93% | 1,817, and 2,297 after the pause |

They showed that [a hiccup moved warm writers](../bugs/nodes/bug-hiccup-moves-warm-writers.md), and that [wakes left their footholds](../bugs/nodes/bug-wakes-leave-their-footholds-for-a-slow-link.md). Both are mended.

### Where it went

These are the means of the requests in one band of waits, from all gateways. They leave out the client's own round trip.

| request | band, and its share | route | start, hops and queues | SQL | pages | lock | log |
| --- | --- | --- | --- | --- | --- | --- | --- |
| wake, typical | 102 to 205, 20% | 3.5 | 66 | 0.5 | 78 | 0 | 2.9 |
| wake, slowest | 410 to 819, 3% | 3.3 | 162 | 0.2 | 297 | 0 | 0.7 |
| a statement that fetches, slowest | 410 to 819, 3% | | 55 | 0.8 | 473 | 0 | 0.2 |
| commit, typical | 6.4 to 13, 58% | | 2.9 | 0.1 | 0 | 0 | 6.1 |
| hot commit, typical | 13 to 26, 61% | | 5.2 | 4.5 | 0 | 0 | 7.8 |
| hot commit, slowest | 26 to 51, 6% | | 9.7 | 8.1 | 0 | 0.1 | 12 |
| hot commit after the kill, slowest | 6,554 to 13,107, 0.5% | | 86 | 15 | 8,935 | 73 | 52 |

| % of CPU time, from the least to the most of three | computing | kernel and sending | waiting for disk | withheld | idle | MB/s in / out |
| --- | --- | --- | --- | --- | --- | --- |
| storage, calm | 12 to 13 | 14 to 18 | 2 to 3 | 2 to 18 | 49 to 70 | 65 / 45 |
| the two that are left after the kill | 23 to 30 | 24 to 28 | 2 to 3 | 3 | 37 to 48 | 118 / 118 |
| compute, calm | 16 to 33 | 11 to 18 | 0 | 1 to 6 | 43 to 72 | 66 / 86 |
| the two that are left | 31 to 51 | 18 to 28 | 0 | 0 to 5 | 15 to 51 | 133 / 98 |

- **An idle first page waits for the store two or three times in series.** Two of the 54 took over a second, both of `market`. The slower had statements of 661 and 502 ms, and the other of 215, 181, 82 and 495. The other statements and the wake take about 130 ms in all. The links were 4% used, and 1.3% of wakes left their home.
- **After a loss, writers that keep their compute wait 1.5 s at most.** Those that lose it wait for their fill. The two page servers sent 30,000 pages a second between them, with over a third of their cores idle. Each sent and received about 120 MB/s, so the tunnels may be the limit, which I didn't test. A third of their reads from the store were checks of seals.
- **Each cold start is slower than the last:** the longest wait was 8.6, 21 and 37 s. The tables have grown and their groups have more blocks, and from the second phase on they lay unevenly on the page servers, up to 16, 12 and 2.
- **Thirty writers that start cold on two zones don't catch up.** Their tables had about 1.9 GiB by then. A quarter of their rows committed in the first minute. The two page servers sent 19,000 pages a second, and their mean read took 4.9 s. One's host withheld 41% of its CPU, and over half of their reads from the store were checks of seals. One compute was nearly idle, and the other read 22,000 pages a second from its disk. I didn't find the cause.

## At full count

406 machines had 1,034 cores. Five more were removed during the set-up, because their tunnels kept failing. These figures are measured at full count.

| role | machines |
| --- | --- |
| log node and page server, with a tier of 18 GB | 296 of 2 cores |
| gateway and compute | 29 of 8 cores |
| catalog | 3 of 8 cores |
| stand-in store, outside the zones | 48 of 2 cores |
| generator | 30 of 3 cores, each with a gateway in every zone |

```sh
tidewell-load --connections 15000 peak --streamed --compressibility 32 --schemas shop,wiki --sizes-mb 128:84,384:14,1280:2:wiki \
    --shares 300 --population 29100 --wakes 100 --sessions 3 --writers 66 --hot 1 --session-mb 1024 --hot-mb 1024 --warm-up 60 \
    --by-hand --phases calm,paused --run NAME --shard I/30
```

| of the brief | reached |
| --- | --- |
| 400,000 databases | about 440,000, as copies that share their bytes on the stores' disks. 370,000 had an eighth of the brief's sizes, and were made and evicted before most page servers joined. The storm didn't draw from those |
| 30,000 wakes in a minute, and 20,000 writers | all. 900 of the wakes were whole sessions, on applications of 1 GiB |
| footholds | nine in ten of the woken databases had theirs, which took 1.8 GB on the median server. **Those databases had a mean of 187 MiB, a fortieth of the brief's** |
| 3,000 hot writers | **300,** on tables of 1 GiB, which is about ten for each compute |
| a zone's loss | **not run.** I stopped after the calm phase, for lack of machine time |

The disks had room for an eighth of the brief's sizes, and I began with that. But those footholds need 2.5 TB from the stand-in stores. After five minutes a twelfth had come, and the stores were full with 320,000 small requests a second for outlines.

### The time, beside the limit

The loop is open, so the job takes its minute unless it falls behind. Four generators had their last answer within 4 s of the storm's end, half within 43 s, 90% within 45 s and the last after 54 s.

| | limit, p50 / p99 | how it is counted | p50 / p99 / longest | times the limit |
| --- | --- | --- | --- | --- |
| an idle wake, by key | 135 / 285 | one round of the store, the quicker of two draws from 50 to 300, and round trips of 2 | 119 / 390 / 80,282 | 0.9 / 1.4 |
| every first answer, a tenth of them fully cold | 135 / 285 | the same | 195 / 928 / 80,806 | 1.4 / **3.3** |
| an idle first page | 135 / 285 | a wake that brings every page | 778 / 2,030 / 67,240 | **5.8 / 7.1** |
| a fully cold first page | 340 / 555 | two rounds, and eleven more statements | 1,694 / 3,760 / 3,760 | **5.0 / 6.8** |
| a commit | 6.3 | three round trips, a sync, and 0.1 of SQL | 14 / 67 / 1,727 | **2.3 / 11** |
| a hot commit, from a minute after the start | 10 | the same, with 3.5 of SQL | 26 / 1,454 / 8,536 | **2.6 / 145** |

| request | band, and its share | route | start, hops and queues | SQL | pages | lock | log |
| --- | --- | --- | --- | --- | --- | --- | --- |
| wake, typical | 102 to 205, 26% | 4.7 | 65 | 0.4 | 87 | 0 | 2.3 |
| wake, slowest | 410 to 819, 4% | 5.5 | 187 | 0.4 | 283 | 0 | 3.9 |
| | 6,554 to 13,107, 0.15% | 3.8 | 4,510 | 1.6 | 5,246 | 0 | 3.5 |
| commit, typical | 6.4 to 13, 54% | | 4.1 | 0.1 | 0 | 0 | 5.2 |
| commit, slowest | 26 to 51, 3% | | 18 | 0.2 | 0 | 0 | 15 |
| hot commit, typical | 13 to 26, 63% | | 7.7 | 4.0 | 0.1 | 0 | 6.8 |
| hot commit, slowest | 410 to 819, 1.7% | | 19 | 7.5 | 22 | 481 | 8.9 |

No machine finishes a phase of an open loop before another, so these are each machine's mean for a phase.

| phase | half of the machines | 90% | the last | why the last was last |
| --- | --- | --- | --- | --- |
| a catalog's command | 11 | | | one leader, which used 1.3 cores for 2,100 commands a second |
| a compute's start | 30 | 38 | 73 | its host withheld 39% of its CPU. The two correlate at 0.92 |
| a page server's read | 75 | 134 | 374 | a fault: its tunnels to some stores. It had several times the usual errors, and its host withheld nothing |
| a log node's sync | 0.47 | 0.80 | 2.3 | its host withheld 37%. The two correlate at 0.88 |
| a page server's upload | 319 | 400 | 698 | not its host. I didn't trace it |
| a gateway's whole wake | 229 | 253 | 352 | not its host. A few waits of a minute would be enough |

| % of CPU time: the median machine (the 90th) | computing | kernel and sending | waiting for disk | withheld | idle | MB/s in / out | disk busy |
| --- | --- | --- | --- | --- | --- | --- | --- |
| storage | 12 (15) | 21 (26) | 2 (3) | 3 (12) | 62 | 10 / 6 | 8 (13) |
| gateway and compute | 30 (36) | 23 (26) | 0 | 3 (19) | 42 | 85 / 106 | 3 (6) |
| the catalog's leader | 12 | 17 | 1 | 5 | 65 | 2 / 10 | 9 |
| store | 6 (7) | 21 (26) | 0 | 3 (10) | 68 | 23 / 22 | 3 (5) |

**The machines mostly waited:** wakes and first pages for the store, and commits for the network.

- **The longest waits go with a fault of the test's own network.** Two of the 48 stores lost their tunnels to dozens of page servers, whose connections to them timed out. 125 first answers of 30,000 took over 5 s. A database has one store, and [requests to it take no detours](../../docs/detours.md), so each waited until a link worked.
- **Idle first pages miss even without those.** 193 of 810 took over a second, and only two over 5 s. `tracker`'s median was 894. A statement that needs no page takes about 15 ms here, and most pages wait for two or three rounds.
- **The hot commits' tail is the end of their cold start.** They woke unevenly: 39 on one compute and 23 on two more, where the mean is ten. The balancer had them at 14 or fewer within 64 s, and the last backlog was gone at 80 s. From then on their p99 was about 110.
- **Page servers opened a new connection for every third request to the store,** 7,900 a second in all. With a real store each would cost a handshake of TLS. I didn't find why, and a cluster with 48 stores may make it worse.

In the set-up, the stores ran out of their 20,000 open files and started again. One copy of a database then waited about four minutes on a silent connection to one of them, and ended within seconds of my resetting that.

## What stands in the way

- **An idle first page** of these applications needs two or three rounds of the store that depend on each other, and the slowest statements take two each. At up to 300 ms a round, with 130 to 200 ms for the other statements, only two rounds always fit in a second.
- **Hot writers that lose their compute** wait for a fill, and two page servers give 19,000 to 30,000 pages a second to all of them. Wakes and sessions share those servers, so they miss then too.
- **Writers that have never run** look alike to the catalog, and can wake four times as thickly on one compute as on the rest.
- **Commits' tails** can't be told from these machines' own.
