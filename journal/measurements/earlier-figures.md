# Earlier figures

This was the manual's page of figures. Each is of the commit that it names, and [Performance](../../docs/performance.md) has the current ones.

Each figure stands beside its goal, with the command and the hardware that gave it. These goals are missed:

| section | missed |
| --- | --- |
| [wakes](#wakes) | the aims, but not the limits, for a read's p50 and p99 and for a join at 50 GiB; half of a34308e's CPU; writers' p99 rises in a storm; 300 MB/s for a cold scan |
| [the first page](#the-first-page) | the p99 of a returning user and after an import, a new user's median, later pages and writes |
| [written through SQL](#databases-written-through-sql) | the limits, for one schema at 47 GiB and 150 wakes a second |
| [commits](#commits) | twice PostgreSQL, on one database; PostgreSQL's rate for transactions sent a statement at a time |
| [storage](#storage), [idle databases](#idle-databases), [catalog](#catalog) | an aged read's requests in series, an idle database's memory, and the catalog's disk just after creations, each narrowly |
| [hot writers](#hot-writers) | half of a34308e's CPU for indexed rows, and 15 ms a MB for blobs |
| [fail-over](#fail-over) | the writers' p99 with a slow compute; the wake's p99 in six of ten kills and pauses on real machines |
| [hot spots and overload](#hot-spots-and-overload) | the share of a page server that has just joined, balance on a busy machine, and writers' p99 in a flood |
| [many machines](#many-machines) | 3,000 hot writers, the warm wake, the cold join under faults, and linear growth of wakes from 30 machines to 100 |

## Wakes

30,000 cold wakes in 60 s, peaking at 1,000 a second, drawn from 400,000 independent copies, beside 2,000 writers. Two thirds of the databases are 1 GiB and one third 3 GiB,
imported, in four schemas, and a third have commits since. The store takes 50 to 300 ms and fails 1% of requests.

```sh
tidewell-load --tidewell target/release/tidewell --dir DIR storm --sizes-mb 1024:2,3072:1 --population 400000 \
    --wakes 30000 --seconds 60 --writers 2000 --follow-ups 200 --no-scan
```

Measured at full count, at d8b5796, on a 32-core AMD EPYC (Zen 5) virtual machine that ran nothing else, though its host was shared. The baseline (e808f55) ran in turn with it.
Each figure is the median of three runs, with the worst in brackets. Every answer was right, and every commit was read back from cold. The files compress 3.2 to 1.

| first answer, in ms | baseline p50 / p99 | p50 | p99 | max | p99 must reach | aim |
| --- | --- | --- | --- | --- | --- | --- |
| by primary key | 389 / 908 | 302 (303) | 509 (512) | 595 (598) | 700 | 500, missed |
| through an index | 488 / 1,179 | 338 (338) | 528 (530) | 726 (775) | 1,000 | 500, missed |
| read, update and insert | 689 / 1,445 | 347 (347) | 531 (536) | 648 (673) | 1,000 | 700 |
| a 20-row join, after the storm (200) | 3,914 / 8,364 | 570 (576) | 911 (913) | 970 (988) | 1,500 | 1,000 |
| the same join as a second query | 3,463 / 8,106 | 457 (484) | 792 (825) | 817 (850) | | |
| after a plain suspend, still cached (200) | 5.5 / 8.5 | 5.1 (5.4) | 6.8 (7.5) | 7.2 (24) | 25 | 10 |
| the writers' commits | 1.8 / 12.3 | 1.4 (1.5) | 6.2 (6.9) | 33 (38) | 50 | as before (2.3), missed |

By size, p99 was 509 ms by key and 527 through an index at 1 GiB, and 506 and 532 at 3 GiB.

A cold read's p50 must be under 500 ms, and misses the aim of 300. The store alone, with no time for bytes or software, [allows](../decisions/wakes/signposts.md) these p50 / p99: 262 / 480 ms for two requests in series,
396 / 659 for three, and 323 / 508 for a read through an index, which is two rounds of two. A text primary key is such a read, and one schema in four has one. For this mix of schemas that makes 278 / 490 by key.

| for each wake | budget | baseline | now |
| --- | --- | --- | --- |
| store requests, with the writers' uploads | 20 | 11.2 | 10.7 |
| MB read | 8 | 1.42 | 1.45 |
| CPU, all roles but the store | | 16.3 ms | 14.3 ms: 7.0 on page servers, 3.7 on computes and 3.0 in the catalog |

A cold join takes 61 requests and 16 MB. With one copy of each request (`--no-hedge` on page servers), p50 / p99 was 396 / 601 ms by key, 452 / 681 by index and 450 / 679 for a transaction,
with 4.5 requests and 1.2 MB a wake. That was one storm of 4,000 wakes in 8 s, at 24fdd32.

A storm of the same rate for 15 s shows the cost of a wake. Each figure is the median of three runs in turn, with the worst in brackets, on an idle 32-core AMD EPYC virtual machine, without link-time optimization.
The goal of half of a34308e's CPU is **missed**.

```sh
tidewell-load --tidewell target/release/tidewell --dir DIR storm --streamed --sizes-mb 1024 --population 9000 --wakes 7500 --seconds 15 --writers 1000 --follow-ups 20 --no-scan
```

| | p50 / p99 by key, ms | by index | CPU for each wake, ms | requests, MB |
| --- | --- | --- | --- | --- |
| a34308e | 306 / 510 (518) | 339 / 535 (540) | 8.9 (11.0) | 8.9, 1.2 |
| 47e6b67 | 289 / 506 (506) | 332 / 525 (526) | 5.6 (5.9) | 8.4, 2.2 |

These storms are of imported databases of 50 GiB, with 300 joins in 5 s afterwards. The cluster's folders were in memory. `chat` ran as the storm above did,
and the others at f078e31, without link-time optimization, on 28 cores of a machine that had other work. Each figure is the median of three runs, with the worst p99 in brackets.

```sh
tidewell-load --tidewell target/release/tidewell --dir DIR storm --streamed --sizes-mb 51200 --compressibility 32 --schemas NAME \
    --population 3100 --wakes 2400 --seconds 6 --no-scan
```

| schema, and how it compresses | by key | by index | transaction | join | a wake's requests, MB | a join's |
| --- | --- | --- | --- | --- | --- | --- |
| `shop`, 4.1 to 1 | 301 / 517 (525) | 353 / 587 (590) | 358 / 552 (556) | 765 / 978 (996) | 7.7, 2.8 | 83, 21 |
| `chat`, 3.7 to 1 | 351 / 535 (543) | 349 / 559 (572) | 380 / 568 (571) | 965 / 1,206 (1,228) | 11.1, 3.6 | 127, 30 |
| `sensors`, 3.9 to 1 | 357 / 589 (613) | 470 / 854 (869) | 395 / 595 (596) | 714 / 1,005 (1,007) | 11.2, 3.8 | 48, 17 |
| `wiki`, 23 to 1 | 335 / 552 (570) | 372 / 586 (649) | 378 / 562 (575) | 581 / 794 (828) | 9.9, 3.1 | 81, 19 |

The join of `chat` misses the aim of a second: it is five rounds, for which the store alone [allows](../decisions/wakes/joins.md) 870 / 1,128 ms. Its warm wake had a p99 of 12.6 ms (13.8), against the aim of 10.

The highest mean rate that held one second in every run is 1,250 wakes a second, peaking at twice that. These storms last 12 s, at a786dce on an idle 32-core AMD EPYC virtual machine, whose cores the store and the load generator share.
The baseline misses the second even at the full storm's 500, except by key.

```sh
tidewell-load --connections 15000 --tidewell target/release/tidewell --dir DIR storm --streamed --sizes-mb 1024 --population 32000 \
    --wakes $((12 * RATE)) --seconds 12 --writers 1000 --follow-ups 1 --no-scan
```

| mean wakes a second | p99 by key, ms | by index | transaction | writers' p99 | CPU for each wake, ms |
| --- | --- | --- | --- | --- | --- |
| 1,250, three runs | 521 (539) | 546 (564) | 544 (566) | 9.6 (13) | 8.1 (8.3) |
| 1,500 | 539 | 567 | 548 | 9.3 | 7.3 |
| 1,500 again, with the host short of CPU | 1,273 | 1,424 | 1,106 | 32 | 8.3 |
| 1,750 | 1,123 | 1,327 | 940 | 15 | 7.4 |
| 1,500, at the baseline | 786 | 1,052 | 1,343 | 16 | 8.1 |

A cold full scan of 1 GiB misses the goal of 300 MB/s of rows. These are medians of three runs in turn, with the worst in brackets, at af15ce0 without link-time optimization, on an idle 32-core AMD EPYC virtual machine.

```sh
tidewell-load --tidewell target/release/tidewell --dir DIR storm --streamed --population 8 --wakes 1 --follow-ups 1 --writers 1 --seconds 0.2 --schemas NAME
```

| MB/s of rows | `shop` | `chat` | `sensors` | `wiki` |
| --- | --- | --- | --- | --- |
| a34308e | 150 (141) | 135 (125) | 65 (64) | 62 (62) |
| af15ce0 | 265 (247) | 231 (221) | 182 (175) | 280 (267) |

## The first page

A cold application sends a connection's preamble and then 8 to 15 statements, one at a time. These are [three applications](../../docs/benchmarks.md#sessions-a-cold-applications-first-page) of 1 GiB, after two days of history with no nightly scan.

```sh
tidewell-load --tidewell target/release/tidewell --dir DIR sessions --databases 48 --days 2 --scan-share 0
```

Measured at 47e6b67, without link-time optimization, on an idle 32-core AMD EPYC virtual machine. Each figure is the median of three runs, with the worst in brackets. A run has 48 sessions of each kind, so the p99 of its first pages is the slowest.
With nothing fetched ahead, a first page [takes about 3 s](../decisions/wakes/hot-sets.md).

| ms | first page, p50 | p99 | goal | later pages, p50 / p99; goal 150 / 1,000 | a write's p99; goal 1,000 |
| --- | --- | --- | --- | --- | --- |
| a returning user | 323 (337) | **1,165** (1,390) | 400 / 1,000 | **427 / 1,717** | 992 |
| a new user | **613** (626) | 921 (1,521) | 600 / 1,000 | **529 / 1,665** | **1,075** |
| the first wake after an import | 837 (882) | **1,410** (1,474) | 900 / 1,300 | **530 / 1,734** | **1,107** |

Bold figures miss their goals. A returning user's first read had a p99 of 341 ms (578), and the session took 154 requests, 183 MB and 297 ms of CPU, idle nodes included.

The real [better-auth](../../docs/benchmarks.md), whose keys are all random, gains much less. Its medians were 712 ms for a returning user, 1,856 for a new one and 2,086 after an import, against 2,245 to 2,587 at a34308e. That was one run at 929494e, on a busy machine.

## Databases written through SQL

These grow a megabyte a commit, with their indexes in place, and are suspended and copied as soon as the last commit is in.

```sh
load() { tidewell-load --tidewell target/release/tidewell "$@"; }
load --dir DIR storm --through-sql --sizes-mb 1024 --population 9000 --wakes 6000 --seconds 12 --follow-ups 200 --no-scan
load --dir DIR storm --through-sql --sizes-mb 51200 --compressibility 32 --schemas wiki --population 3000 --wakes 1200 --seconds 8 --follow-ups 200 --no-scan
```

Measured once each, with the node code of f078e31 and no link-time optimization, on 12 cores of a busy 32-core AMD EPYC virtual machine, with the cluster's folders in memory. Every figure is within its limit.

| p50 / p99 ms | by key | by index | transaction | join | warm wake | writers | requests, MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 GiB, four schemas, 500 wakes a second | 351 / 596 | 388 / 664 | 399 / 636 | 589 / 923 | 3.8 / 5.2 | 1.0 / 12 | 11.7, 1.3 |
| 50 GiB, `wiki`, 150 a second | 353 / 534 | 392 / 618 | 403 / 607 | 697 / 1,040 | 3.6 / 11 | 0.9 / 5.0 | 12.9, 3.3 |

A wake of 50 GiB takes about 20 ms of CPU, so those 12 cores are at their limit at a mean of 250 a second: two runs had a p99 by key of 552 and 793 ms. At 400 it was 2.0 to 4.3 s.

Small rows load too slowly that way to reach 50 GiB, so these were written [in bulk](../../docs/benchmarks.md): rows in key order, then `CREATE INDEX`, then 16 commits with the indexes in place.
Each row is three storms on the same copies, shortly before b708ed6, on 12 busy cores and otherwise as above. The worst p99 is in brackets. `chat` has not been written through SQL beyond about 1 GiB.

```sh
load --dir DIR storm --through-sql --bulk --sizes-mb 51200 --compressibility 32 --schemas shop --population 3000 --wakes 1200 --seconds 8 --follow-ups 200 --no-scan
```

| p50 / p99 ms | by key | by index | transaction | join | warm wake | writers | requests, MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 51 GiB, `shop`, 150 wakes a second | 304 / 538 (574) | 372 / 553 (703) | 377 / 671 (740) | 851 / 1,061 (1,064) | 3.6 / 4.2 (4.4) | 0.9 / 2.3 (5.9) | 9.8, 3.5 |
| 47 GiB, `sensors`, 100 a second | 387 / 609 (686) | 504 / 836 (884) | 414 / 647 (653) | 829 / 1,285 (1,397) | 3.5 / 4.7 (4.8) | 0.9 / 1.7 (2.1) | 15.6, 4.8 |
| the same, 150 a second: **missed** | 1,122 / 3,041 (4,211) | 1,663 / 3,527 (4,612) | 1,090 / 3,115 (3,920) | 835 / 1,162 (1,233) | 4.3 / 10 (11) | 1.0 / 6.6 (11) | 13.3, 5.4 |

The head of that `sensors` database was 4.2 MB at that commit. A wake now waits only for its root, and a streamed database of that size [holds one second](../decisions/wakes/head-and-group-sizes.md) at 150 wakes a second. One written through SQL has not been timed again. In the full storm, a mean of about 35 wakes a second are of this size.

Loading is bound by the random index pages that each commit changes. These are medians of three runs in turn, with the worst in brackets, on an idle machine of that kind with real syncs, at ff9c658:

| `load generate --schema shop --size-mb 256 --compressibility 4` | MB/s |
| --- | --- |
| `--database d` | 17.1 (16.8) |
| plain SQLite, with a WAL: `FILE --transaction-mb 1` | 9.0 (8.0) |

`generate --database d --schema wiki --size-mb 51200 --compressibility 32` ran once on the busy machine, with the store's default faults. Its history was cut to nothing half-way, for room.

| 50 GiB through SQL | measured |
| --- | --- |
| the load | 1,213 s, or 45 MB/s |
| log, and uploads | 12.7 and 59 GB |
| the suspend, with its survey | 14 s |
| peak memory; the goal is under 2 GiB for every role | page server 1,796 MiB, compute 1,569, a log node 281, gateway 80 |

Such a database lies in up to 3,000 packs, where an import has a few, and a copy takes a call to the store for each.

## Commits

Beside PostgreSQL 15 with two standbys and `ANY 1`, on an idle 32-core AMD EPYC (Zen 5) virtual machine, through the gateway, with real
syncs. One sync and three loopback round trips took 0.30 to 0.47 ms there, which is the floor for processes that sleep between
messages. Tidewell's [poll for a while instead](../../docs/architecture.md#threads).

```sh
load() { tidewell-load --tidewell target/release/tidewell "$@"; }
load versus --seconds 2 --cases update1,update16,update256,order16,order256,read1,bulk4,neighbour
load writers --databases 1000 --clients 1000 --seconds 3 --warm-up 1
load writers --databases 20000 --rate 1 --seconds 5
```

Measured for one machine, at d8b5796. Each figure is the median of three runs, with the worst in brackets. The baseline (e808f55)
ran in turn with it, under the same load generator. The host was shared, and runs differed by up to a half, so each ratio to PostgreSQL is taken within a run.

| | baseline | now | PostgreSQL | goal | |
| --- | --- | --- | --- | --- | --- |
| one-row update, 1 client, p50 ms | 0.81 (1.01) | 0.44 (0.59) | 0.92 (1.34) | half of PostgreSQL's | met in two runs: 0.46 (0.53) |
| the same, p99 | 1.28 (1.58) | 0.82 (1.31) | 1.76 (2.14) | half | missed: 0.58 (0.61) |
| 16 clients on one database, commits/s | 17,300 (15,500) | 22,400 (17,500) | 12,300 (10,600) | twice | missed: 1.7 times (1.6) |
| 256 clients, commits/s | 30,600 (27,900) | 62,000 (58,200) | 31,700 (28,900) | twice | met in two runs: 2.02 times (1.96) |
| five-statement order, 16 clients, commits/s | 11,200 (9,400) | 17,200 (15,900) | 10,100 (8,200) | twice | missed: 1.9 times (1.7) |
| the same, 256 clients | 11,100 (10,300) | 24,900 (23,600) | 8,100 (8,100) | twice | met: 3.1 times (2.7) |
| commits for each core-second, 16 clients | 3,390 (2,960) | 6,580 (5,020) | 2,860 (2,360) | twice | met: 2.2 times (2.1) |
| the same, 1,000 clients on 1,000 databases | 6,170 (6,040) | 10,080 (9,330) | | 10,000 | met in two runs, narrowly |
| the same, counting the final uploads and suspends | 5,380 (5,210) | 8,860 (8,210) | | | |
| commits/s in that run | 124,000 (119,000) | 146,000 (136,000) | | | |
| 20,000 writers of one commit a second, p99 ms | 6.2 (7.2) | 4.1 (4.2) | | under 10 | met |
| KiB for each of them, over all roles, beyond the shared caches | 333 (340) | 332 (333) | | under 500 | met |
| bulk load of one database, MB/s | 95 (90) | 110 (94) | 129 (120) | 100 | met in two runs |
| warm read by key, p50 ms | 0.39 (0.46) | 0.12 (0.13) | 0.09 (0.09) | under 0.3 | met |
| a light writer's p99 beside a flat-out writer, over its p99 alone | 0.8 (0.9) | 0.9 (1.7) | 0.9 (0.9) | at most 2 | met |
| the same, beside a runaway query | 1.0 (1.1) | 1.0 (1.2) | 0.9 (1.0) | at most 2 | met |

**One busy database commits more slowly than it did at a34308e**, and the cause [has not been found](../decisions/commits/commit-path.md#a-loss-that-is-not-explained). These are medians of three runs in turn, with the worst in brackets, on an idle 32-core AMD EPYC virtual machine, without link-time optimization.

| `load versus --seconds 1.5` | a34308e | 47e6b67 | PostgreSQL |
| --- | --- | --- | --- |
| one-row update, 1 client, p50 ms | 0.50 (0.53) | 0.53 (0.65) | 0.93 |
| 16 clients, commits/s | 14,800 (12,800) | 12,800 (10,000) | 10,400 |
| 256 clients | 35,000 (30,600) | 26,100 (24,000) | 32,000 |
| the order, 16 clients | 8,400 (7,800) | 7,000 (6,300) | 8,100 |

The narrow results owe much to the processor. On a Zen 3 machine, f078e31 missed two of them, with 1.6 times PostgreSQL for 256 clients and 8,120 commits for each core-second,
and nothing since was aimed at those. Bulk load follows the disk, and has been as low as 77 MB/s on another machine.

One database's transactions run one at a time on one core, at about 16 µs for an update and 40 µs for an order, while PostgreSQL has a process
for each client. Over 1,000 databases a commit takes 99 µs of CPU: 53 on the compute, 26 on the gateway, 18 on the log nodes and 3 on the page server.

Polling has its price where one client sends flat out. It keeps about four otherwise idle cores busy, so that client gets 550 commits for each
core-second, against the baseline's 1,010 and PostgreSQL's 850. Independent clients set off none.

Hot writers have [their own section](#hot-writers). The cases below have no goal, and were measured in the same way at 7644ba1, on a Zen 3 machine.

```sh
load --up "--node-option compute=--cache-mb=10" writers --databases 8 --rows 250000 --clients 64 --work even-update --seconds 3 --warm-up 1
load --delay-us 1000 versus --cases update1,update16,update256 --seconds 1.5
load --up --no-restart writers --databases 1000 --clients 1000 --seconds 3 --warm-up 1 --kill-log-node
```

| | baseline | now | PostgreSQL |
| --- | --- | --- | --- |
| 200 MB of rows on computes with 10 MB of cache each, commits/s | 16,000 (15,900) | 20,300 (19,000) | |
| the same, p99 ms | 6.2 (6.2) | 5.3 (6.4) | |
| 1 ms each way between nodes: 1 client, p50 ms | 5.6 (5.7) | 5.2 (5.7) | 3.2 (3.4) |
| the same, 16 clients, commits/s | 2,550 (2,500) | 2,740 (2,700) | 4,170 (4,140) |
| the same, 256 clients | 19,000 (18,800) | 28,400 (27,600) | 27,700 (27,300) |
| p99 ms at saturation, before a log node is killed | 16.2 (17.2) | 13.9 (14.6) | |
| and in the second after | 21.4 (22.4) | 15.3 (92.3) | |

With a delay between nodes a commit crosses two delayed links, gateway to compute and compute to log node, where PostgreSQL's crosses one.
Clients are not delayed. No commit was lost in any run.

### Transactions sent a statement at a time

Sixteen clients send the five-statement order to one database, as an ORM would. The table gives commits a second, and the share of tries that failed, if any did.

```sh
load interactive --seconds 1.5 --work stepwise --client-delay-us 0,500,1000
```

Measured at e0b50b5, without link-time optimization, on an idle 32-core AMD EPYC (Zen 3) virtual machine. Each figure is the median of three runs. [The journal](../decisions/commits/concurrent-transactions.md) has the worst runs.

| | loopback | clients 0.5 ms away | 1 ms away |
| --- | --- | --- | --- |
| `BEGIN DEFERRED` at a34308e | 345, 94% | | 44, 93% |
| `BEGIN DEFERRED` | 708 | 132 | 85 |
| `BEGIN CONCURRENT` | 2,112 | 974 | 696 |
| PostgreSQL, READ COMMITTED | 4,834 | 1,094 | 769 |
| PostgreSQL, SERIALIZABLE | 3,725, 27% | 875, 20% | 626, 16% |

The goals of PostgreSQL's rate on loopback, and of 1,000 a second from 1 ms away, are both **missed**.

## Hot writers

### Small, indexed rows

Each writer sends 2 MB/s of small rows to a table with a unique index on a random UUID.

```sh
tidewell-load --tidewell target/release/tidewell hot
```

Measured at 64660e7, without link-time optimization, on five to eight cores of an idle 32-core AMD EPYC virtual machine. Each figure is the median of three runs of 50 s, with the worst in brackets.
[The journal](../decisions/commits/hot-writers.md) has the variants.

| for each MB or byte of rows | a34308e | now | goal |
| --- | --- | --- | --- |
| CPU, all roles, ms | 305 | 201 (212) | half: **missed** |
| the same, with half of each index cached | 545 | 340 (350) | half: **missed** |
| bytes on log disks | 10.4 | 2.53 (2.53) | 4 |
| bytes uploaded | 10.7 | 3.07 (3.16) | 4 |
| the same, counting the final suspend | 11.4 | 4.11 (4.32) | |
| one database flat out, MB/s | 9.95 | 13.6 (13.2) | 10 |
| commit p99 from 15 s after a cold start, ms | 27 | 21 (22) | 100 |
| CPU for blobs, ms | 26.9 | 28.5 (29.0) | 15: **missed** |

### Blobs

Each sends 2 MB/s of incompressible rows, in commits of 100 KB. Four log nodes and the stand-in store share one disk, which writes each byte 5.4 times:
to three logs, and to the store both as records and as pages.

```sh
tidewell-load --tidewell target/release/tidewell writers --databases 0 --hot 110 --seconds 10 --warm-up 4
```

Measured for one machine, at b43da3d: an idle 32-core AMD EPYC virtual machine. Each figure is the median of three runs, with the worst in brackets. The baseline (e808f55) ran in turn
with it. Before each run, four `dd oflag=direct,dsync bs=4M` at once gave 1,355 to 1,988 MB/s, with a median of 1,666. The goal is a p99 under 50 ms at 70% of that.

| writers | rows, MB/s | disk, MB/s | share of the disk | p50, ms | p99, ms | |
| --- | --- | --- | --- | --- | --- | --- |
| 80, at the baseline | 160 | 930 | 56% | 6.4 (7.0) | 183 (285) | |
| 80 | 160 | 870 | 52% | 4.8 (4.9) | 28 (29) | |
| 110 | 220 | 1,200 | 72% | 6.4 (7.1) | 36 (50.0) | met, narrowly |
| 140 | 278 of 280 | 1,530 | 92% | 20 (21) | 535 (810) | past the limit |

Uploads kept up: with 110 writers the store took 457 MB/s, and everything was uploaded and suspended within 4.2 s of the end. The runs are short, and the databases reach only 28 MB each.

## Upload lag

2,000 light writers and four that send 2 MB/s, on logs that they would fill in about a minute. Uploads are throttled to a
quarter of the write rate, stopped, and restored. While they are stopped, a page server loses its disk and a compute is killed.

```sh
tidewell-load --tidewell target/release/tidewell --up "--log-disk-limit-mb 384" upload-lag --log-disk-limit-mb 384 --phases 8,58,21,15
```

Measured for one machine, at 780734a, on 12 cores of a 32-core AMD EPYC virtual machine whose other cores and disk were busy. Each figure is the median of three runs, with the worst in brackets.

| | goal | measured |
| --- | --- | --- |
| fullest log folder, sampled every 20 ms | at most 384 MiB | 195 MiB (198) |
| commits lost, checked from cold | none | none |
| light writers' p99, throttled | under 50 ms | 21.5 ms (22.5) |
| light writers' p99, stopped, with the kills | | 32 ms (32); the longest wait was 0.45 s |
| light writers' p99, after the store's return | under 50 ms | 15.5 ms (21.5) |
| back to normal after its return | 15 s | 1 s (1) |
| hot writers' rate in the last 20 s of throttling, of the 2 MB/s that the store takes | | 1.3 MB/s (1.2) |
| hot writers' longest wait, throttled | | 0.44 s (0.65) |

![Disk use, throughput and latency over time](upload-lag.svg)

The store's 2 MB/s is all in use. What the hot writers don't get goes to checkpoints, which store their bytes a second time. In one run with 220 s of throttling, 200 light writers and
`page=--ingest-mb=200`, they stayed between 0.8 and 1.8 MB/s from the 35th second on, and no wait passed 0.72 s.

While every PUT fails, a page server sends about three requests a second, however many databases wait. [The journal](../decisions/storage/store-outage.md) has a run with 8,000 of them.

## One log node

Closed-loop writers over loopback, with uploads that take no time.

```sh
cargo run --release -p tidewell-log --example appends -- --seconds 2 [--light N] [--heavy N]
```

Measured for one machine, shortly before 6739793: 14 cores of a 32-core AMD EPYC virtual machine that was busy with other work. Each figure is the median of three runs, with the worst in brackets.

| writers | throughput | a 200-byte append, p50 | p99 |
| --- | --- | --- | --- |
| 1 light | 4,353 a second (3,921) | 199 µs (213) | 0.87 ms (0.96) |
| 2,000 light | 285,000 a second (259,000) | 5.8 ms (6.8) | 27 ms (32) |
| 1 light, and 1 of 256 KiB records | 315 MB/s (296) | 438 µs (463) | 2.2 ms (4.5) |
| 1 light, and 32 of those | 1,213 MB/s (1,136) | 4.3 ms (4.4) | 16 ms (32) |
| 1 light, and 500 of those | 1,426 MB/s (1,387) | 3.9 ms (7.4) | 42 ms (48) |

## Storage

Thirty minutes of 500 transactions a second on a 5 GiB database with a history of 10 s. Each rewrites the text of eight neighbouring rows at a random place, which makes 7.2 million
changes to 11.4 million rows.

```sh
tidewell-load --tidewell target/release/tidewell --up "--page-servers 1 --computes 1" churn --size-mb 5120 --compressibility 4 \
    --seconds 1800 --settle 50 --slow-writer 300 --settings '{"history_ms":10000}'
```

Measured at full size, once, at ad8e7ef, with the cluster's folders in memory, on a 32-core virtual machine that was busy with other work (load average 50 to 125).
Afterwards every update was counted in the rows, and 2,000 rows were compared in full. Cold reads are means of ten.

| | goal | after the import | after the updates |
| --- | --- | --- | --- |
| stored bytes over size; the rows compress 2.7 to 1 | under 2 | 0.41 | 0.57 |
| a cold read's requests in series, by key | no more than before | 2 | 2 |
| the same, by index | the same | 2 | 2.1: missed by one read in ten |
| its requests in all, by key and by index | | 4 and 8.4 | 7.6 and 11.4 |
| write amplification: bytes uploaded over bytes of log | | | 6.8 |
| the updates' wait in the first minute, from cold | | | p50 202 ms, p99 440 ms |
| their wait afterwards | | | p50 8.5 ms, p99 1.7 s |

Without compression the stored bytes would be about 1.4 times the size. The database is five times the compute's cache, so most transactions fetch a page while they hold the write lock.
The aged table also outgrows the 2 GiB of disk that the page server has in this run, and writers queue behind each trip to the store. [At a smaller size](../decisions/storage/checkpoints-and-history.md#ageing), three times the `--disk-cache-mb` took p99 from 471 to 100 ms.

| a lone writer of one commit a second, over five minutes | goal | measured |
| --- | --- | --- |
| its own PUTs a minute | under 2 | 0.4 |
| the whole cluster's, with the catalog's backup | | 0.8 |

## Idle databases

Measured at full count, once, shortly before 6739793, with the default 13 nodes on one 32-core AMD EPYC virtual machine that was busy with other work.
Memory and disk are summed over a role's nodes, so the catalog's are for three members.

```sh
tidewell-load --tidewell target/release/tidewell idle --databases 400000 --woken 30000
```

| | goal | 100 databases | 400,000 | after 30,000 of them woke and slept |
| --- | --- | --- | --- | --- |
| store requests at rest | none | 0 | 0 | 0 |
| CPU at rest, as a share of one core | no rise | 4.4% | 4.8% | 4.9% |
| log nodes' disk | none | | no rise | 16 KiB in all |
| catalog disk for each database | under 1 KB | | 519 bytes | no rise |
| memory for each database, caches included | | | 760 bytes | 36 KB for each that woke |
| restart of the whole cluster | no rise | 1.03 s | | 0.94 s |

The CPU is heartbeats, and another run gave 5.3%, 4.1% and 3.6%. Nodes now also watch their links, which costs each [about 2 ms a second](../decisions/operations/link-health.md) more. The memory is caches filling: computes and page servers keep sleeping databases' pages until they need the room.
The goal is under 100 bytes beyond the caches, which takes small ones to see:

```sh
tidewell-load --tidewell target/release/tidewell --up "--node-option page=--cache-mb=16 --node-option compute=--cache-mb=16" \
    idle --databases 160000 --woken 160000
```

| bytes of memory for each of the last 80,000 that slept | page servers | computes | log nodes | gateway | catalog, whose cache was still filling |
| --- | --- | --- | --- | --- | --- |
| | 18 | −50 | 73 | −81 | 181 |

That is 141 bytes in all, and none without the catalog. Its cache levels off: going from 400,000 databases to 800,000 once added 26 bytes for each.

## Large transactions

One table of 12 million rows and 3.2 GB, with a log budget of 64 MiB for each node and the store's default faults. The rows compress
about 11 to 1. Measured once, with the node code of f078e31, on a 32-core virtual machine that was busy with other work (load average 60 to 90). Peaks were sampled twice a second.

```sh
tidewell up --computes 1 --page-servers 1 --log-nodes 3 --log-disk-limit-mb 64
tidewell db create big; tidewell sql big <<'SQL'
CREATE TABLE t (id INTEGER PRIMARY KEY, k INT, body TEXT);
WITH RECURSIVE n (i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n WHERE i < 12000000)
  INSERT INTO t SELECT i, i * 7919 % 1000003, printf('%0240d', i) FROM n;
SELECT count(*), sum(k), sum(length(body)) FROM t;
CREATE INDEX tk ON t (k, id);
VACUUM;
SQL
```

| statement | time | compute's memory | compute's spill files | page server's memory | fullest log folder |
| --- | --- | --- | --- | --- | --- |
| the `INSERT` | 23 s | 187 MiB | 3.0 GiB | 34 MiB | 1 MiB |
| the `SELECT` | 34 s | 1,212 MiB | none | 413 MiB | 1 MiB |
| `CREATE INDEX` | 24 s | 1,352 MiB | 0.3 GiB | 454 MiB | 1 MiB |
| `VACUUM` | 57 s | 1,355 MiB | 9.6 GiB | 556 MiB | 1 MiB |
| a suspend, straight afterwards | 15 s | 1,355 MiB | none | 801 MiB | 1 MiB |

The goal is bounded memory. The compute's is mostly its page cache (`--cache-mb`, 1,024), which the `SELECT` fills. `VACUUM` needs three times
the database on the compute's disk. After a suspend and an eviction the sums were the same, and `PRAGMA quick_check` passed.

## Import and export

One database of 50.5 GB, shortly before 0bcd8af, on a 32-core virtual machine that was busy with other work, with the store's default faults. Its rows compress 66 to 1, so these times say little
about the store's bandwidth. Each figure is one run.

```sh
cargo run --release -p tidewell-transfer --example huge_file 12300000 | tidewell db import big -
```

| step | time | peak memory (the goal is under 2 GiB for every role) |
| --- | --- | --- |
| import, with every page verified | 160 and 193 s | gateway 535 MiB |
| first read of one row, cold | 0.17 and 0.29 s | page server 39 MiB |
| 2,000 scattered updates, then suspend and evict | 1.5 s for the suspend | page server 227 MiB |
| `SELECT count(*)`, cold, over every page | 357 s | page server 1,022 MiB, compute 1,186 MiB |
| `tidewell db export` | 97 s | gateway 535 MiB |
| `tidewell check` | 57 s | |

## Management calls

```sh
tidewell-load --tidewell target/release/tidewell calls --sizes-mb 1,50000
```

Median and worst of ten, in ms, with the store at 50 to 300 ms and 1% errors. Measured at full size, once, shortly before f91e7ea, on a 32-core virtual machine that
was busy with other work (load average about 100). The 50 GB database's rows are one repeated letter, so it has a real database's page
count but far fewer stored bytes; that flatters the copy. Every branch, copy and restore was read back.

| | goal | 1 MB | 50 GB |
| --- | --- | --- | --- |
| branch of an idle database | under 1 s | 270, 577 | 388, 545 |
| branch just after a commit | under 1 s | 387, 646 | 419, 519 |
| branch at an uploaded position | under 1 s | 184, 307 | 184, 314 |
| branch at a time since the last upload | under 1 s | 414, 578 | 358, 462 |
| copy | | 459, 548 | 1,467, 1,589 |
| first read of a branch or a copy (50 of them) | | 130, 315 | 135, 364 |
| restore of an awake database to an uploaded position | | 13, 35 | 7, 18 |
| suspend and evict, after a restore | | 1,333, 1,724 | 1,434, 1,766 |
| show, usage or a token | | at most 16 | at most 10 |

With 400,000 databases in one team, the console showed its list in 0.24 s, a search in 0.10 s and a database's page in 0.20 s. No call behind them
took over 20 ms. That is one run in Chromium, with a debug build, on the same busy machine.

## Catalog

Three members, each pinned to two cores, hold 400,000 rows, under 1,000 pretended nodes with a heartbeat and a connection each. A client routes, wakes, suspends
and records a head, in a closed loop.

```sh
cargo build --release && cargo run --release -p tidewell-catalog --example ceiling -- --pin 0-1,2-3,4-5 --seconds 2
```

Measured at full count, at 3698f71 without link-time optimization, on an idle 32-core AMD EPYC virtual machine. Each figure is the median of three runs, with the worst in brackets.

| | goal | measured |
| --- | --- | --- |
| commands a second, with a route for every third | over 8,000 | 9,720 (9,160), on 2.8 cores for all three members |
| a route and a wake, 1 client, p50 / p99 | within a warm wake's 10 ms | 3.9 / 6.6 ms (4.0 / 7.4) |
| the same, at 2,550 commands a second | | 6.1 / 15.5 ms (6.2 / 15.7) |
| creations a second, without a gateway's wait for the backup | | 14,700 (13,300) |
| a member's disk for each row, with a head and usage | under 1 KB for all three | 367 bytes (380), so 1.1 KB: missed, straight after creations at that rate. See [idle databases](#idle-databases) |
| at rest, all three members | no more than with no rows | 0.06 cores, which is within the noise of the 0.08 with no rows |
| the largest member's memory | | 110 MiB with no rows; 269 MiB (273) at the end |
| a restarted member is healthy after | | 0.1 s, not counting the check of its whole file, which is unmeasured; 0.9 s on an empty disk |
| the slowest wake, with the leader killed | under 2 s | 0.24 s (0.25) |

Most of a wake's time here is the [gap between entries](../../docs/catalog.md) that a fleet of this size has. Packets cost little on one machine; [where they are dear](../decisions/catalog/leader-packets.md), the ceiling is lower.

### Ten million databases

`load count` and `load branches` ran in five shards on 26 virtual machines, with three members of eight cores and round trips of 2 ms. The databases are tiny branches, two million in each of five teams.
Measured at full count, one run each, at 2f04f87 with the next change to the catalog's syncs, and without link-time optimization. [The journal](../decisions/catalog/ten-million.md) has the limits.

| | goal | measured |
| --- | --- | --- |
| 3,000 cold wakes a second, p99 | 1 s | 296 ms |
| wakes a second that the catalog carries, with their suspends | 6,000 | about 4,400: missed |
| 300 branches a second through one gateway, p99 to the first write | 1 s | 864 ms |
| 1,000 a second for five minutes through five | 1 s | 6.2 s, with no failure: missed |
| a rebuild | 10 minutes | 15 minutes: missed |

### 1,000 nodes on one machine

```sh
tidewell up --dir DIR --gateways 40 --computes 356 --log-nodes 300 --page-servers 300 --log-disk-limit-mb 256 --node-option catalog=--threads=2 \
    --node-option={gateway,compute,log,page}=--threads=1
tidewell-load --dir DIR --connections 15000 storm --streamed --sizes-mb 16 --compressibility 16 --schemas shop,chat --population 3000 \
    --wakes 2500 --seconds 12 --writers 2000 --follow-ups 40 --no-scan
```

Measured at the full count of nodes, with a small load, on the same commit and machine, three times. Every answer was right, one leader served throughout, and no node was taken for dead once the cluster was up.

| | measured |
| --- | --- |
| until all are up | 4 s (6) |
| the leader's share of a core in the storm | 56% (57) |
| cold wake p99, by key / index / transaction | 516 / 511 / 545 ms (520 / 531 / 548) |
| warm wake p99 | 9.5 ms (11.2) |
| the writers' p50 / p99 | 3.2 / 11.3 ms (3.7 / 11.5) |

At rest the leader takes 6% of a core, with 17 nodes or with 1,000, in [one run each](../decisions/operations/link-health.md#results) on a busy machine.

## Fail-over

One fault strikes at the peak of a storm of 1,500 cold wakes in 25 s, beside 1,000 writers, and lasts for 25 s.

```sh
tidewell-load faults --streamed --sizes-mb 512 --wakes 1500 --sessions 6 --session-mb 16
```

Measured on 18 virtual machines of 62 cores in all, whose traffic passes through tunnels, once or twice for each fault. At twice that rate, with larger sessions, the one store's link was full with no fault.
No answer was wrong. Times are in milliseconds, and bold ones miss the goal. [The journal](../decisions/operations/detours.md#figures) has a row for each fault, with its first pages.

| fault | wake p99; goal 1,000 | longest wait; goal 3,000 | writers' p99; goal 50 |
| --- | --- | --- | --- |
| none | 547 to 554 | 675 to **4,747** | 15 to 19 |
| a page server cut from the store | 655 | 1,385 | 12 |
| ten cuts between nodes, four of them one way | 540 to 573 | 599 to 1,359 | 12 to 17 |
| a compute with 100 ms of delay and 2% loss | 607 | 1,016 | **211** |
| a page server capped at 30 Mbit/s, or cut from everything | 612 to 800 | 1,394 | 20 |
| the leader's disk or links slow | 665 to 835 | 1,238 | 18 |
| any one node killed, on 58 cores | 553 to 750 | 582 to 1,164 | 20 to **62** |
| any one node paused for 14 s, on 58 cores | 572 to 874 | 676 to 1,407 | 39 to 50 |
| three faults at once | 682 | 2,660 | 25 |

Wakes miss their goal when [the store's link is short](../bugs/nodes/bug-wakes-are-slow-after-a-death-in-a-storm.md#the-answer) of the 240 MB/s that the peak draws. That probably caused the waits of up to 11.8 s in the journal's other runs. The slow compute's writers must all move within 0.75 s to meet their goal, and that takes longer.

Replica lag had a p99 of 9.8 ms, against a goal of 20, in one run of `tidewell-load failover --seconds 4` on an idle 32-core machine.

## Hot spots and overload

Each storm is 4,000 cold wakes of 16 MB databases in 8 s, peaking at 1,000 a second, beside 500 writers.

```sh
tidewell-load --connections 15000 --tidewell target/release/tidewell --up "--page-servers 4 --node-option page=--threads=1" \
    strain --streamed --sizes-mb 16 --schemas shop,chat --population 20000 --cases even,skewed,joined,slow,kills
```

Measured at f078e31, on a 32-core AMD EPYC virtual machine that ran nothing else. Each figure is the median of three runs, with the worst in brackets. The goal for the busiest page server is 1.5 times the mean.

| storm | busiest over the mean, worst 2 s | wake p99, ms | slowest wake | writers' p99 |
| --- | --- | --- | --- | --- |
| at random | 1.01 (1.01) | 510 (516) | 582 (582) | 3.9 (18) |
| all last on one page server | 1.46 (1.46) | 510 (515) | 581 (591) | 3.5 (3.5) |
| one has just joined | 1.51 (1.52): missed narrowly | 507 (511) | 579 (611) | 4.0 (4.2) |
| one runs a twentieth of the time | 1.39 (1.40) | 513 (520) | 735 (974) | 3.7 (4.3) |
| a page server, a compute and the leader killed at the peak | | 626 (1,478) | 1,362 (2,066) | 96 (707) |

[On 12 cores of a busy machine](../decisions/wakes/hot-spots.md#on-a-busy-host-the-slow-server-is-still-a-hot-spot) the goals don't hold: the busiest server reached 1.85 times the mean, and wake p99 4.2 s.

For overload, a default cluster is pinned to four cores with `taskset`, and its store and the load generator to eight others each. It gets five times the wakes that it can finish, for 6 s.

```sh
tidewell-load --connections 15000 --dir DIR strain --streamed --sizes-mb 16 --schemas shop,chat --population 42000 --wakes 2000 --seconds 6 --cases overload
```

Measured at a786dce, on the idle machine, as the median of three runs with the worst in brackets. Each was stopped 3.5 s after its last flooding wake was answered, so its writers were not audited from cold.

| | goal | measured |
| --- | --- | --- |
| wakes finished a second | no collapse from its capacity, 1,028 (952) | 931 (915); 595 (479) in the worst second |
| refusals, each with a jittered hint | every wake is answered in the end | about 18,000 for 31,000 wakes, all answered within 29 s (32) |
| writers' p50 / p99 just before, ms | | 1.1 / 2.1 (1.4 / 2.3) |
| the same during the flood | unchanged | 3.2 / 19 (3.4 / 19): missed, though within the storm's limit of 50 |
| the same just afterwards, beside a quarter of the capacity | | 1.9 / 8.7 (2.2 / 14) |
| wake p99 just afterwards | back to normal | 529 ms (646) |

The baseline's writers had 22 / 261 and 27 / 535 ms, in two runs made in turn with those. It holds no wake back for their sake, and its capacity, seen once, was about 1,400 a second.
[The journal](../decisions/wakes/commits-beside-wakes.md) has where a commit still waits.

## Many machines

Virtual AMD EPYC machines with 4 GiB a core, whose speeds differ by up to a factor of two. Their traffic went through tunnels that use the same cores, with a round trip
of about 2 ms and TLS between nodes. The builds had no link-time optimization.

### The full size

| role | machines |
| --- | --- |
| log node and page server | 300 of 1 core. One was destroyed in each run with faults, so the later runs had 299 |
| compute | 20 of 2 cores |
| gateway, load generator | 8 and 8 of 2 cores |
| catalog | 3, of 2 or 8 cores |
| stand-in store | 12 of 2 cores, and one of 8 with three shares |

Measured at full count, once each: 400,000 independent copies of 1, 3, 10 and 50 GiB, with a median of 3 and a mean of 7.6, which is 3.3 PB. Copies share their bytes on the
stores' disks. The two larger sizes have only some of the schemas; `wiki` compresses 23 to 1, and the others 4 to 1. 20,000 writers commit once a second while
30,000 more wake in 60 s, and stay awake (`--idle-timeout-ms 90000`). Each database keeps to one gateway. In every run each answer was right, and each commit was read back from cold.

```sh
tidewell-load --connections 15000 storm --streamed --sizes-mb 1024:30,3072:35,10240:28:shop:wiki,51200:7:wiki --compressibility 32 \
    --population 400000 --wakes 30000 --seconds 60 --writers 20000 --follow-ups 200 --no-scan --run NAME --shard I/8 --json I.json
```

| ms: p50 / p99 / max | goal for p99 | catalog on 8 cores, at 9ee9daf | on 2 cores, at 05b4352 | on 8 cores with four faults, at 05b4352 |
| --- | --- | --- | --- | --- |
| cold, by primary key | 1,000 | 356 / 590 / 776 | 374 / 627 / 888 | 367 / 820 / 3,996 |
| cold, through an index | 1,000 | 391 / 615 / 998 | 411 / 675 / 947 | 405 / 961 / 4,041 |
| cold, a transaction | 1,000 | 408 / 617 / 823 | 422 / 659 / 932 | 418 / 1,016 / 3,602 |
| the writers' commits | 50 | 7.8 / 29 / 72 | 7.9 / 32 / 86 | 8.5 / 46 / 3,869 |
| afterwards, a warm wake | 25, missed | 21 / 38 / 63 | 27 / 39 / 44 | 27 / 37 / 56 |
| afterwards, a cold join | 1,500, missed once | 715 / 1,447 / 3,875 | 722 / 1,494 / 1,879 | 711 / 2,492 / 3,750 |

In the second run the 50 GiB databases had p99s of 693 to 719 ms, and a wake took 8.9 store requests and 1.2 MB. The leader's two cores were 68 to 92% busy in that
storm, and over half busy at rest, so [give it more](../../docs/deploy.md). A warm wake makes several round trips in series, each of 2 ms or more here.

The faults were a storage machine destroyed at 12 s of the 60, a compute paused from 20 to 26 s, the catalog's leader killed at 30 s, and 30 storage machines, drawn at random, cut off
from about 39 to 47 s. Computes held 1,250 to 1,358 databases, and the paused one 1,322. **The last database came back within 4.1 s**, and the others kept their rate throughout.

![Wakes and commits through four faults](fleet-faults.svg)

### Hot writers

Measured once each, at da266b0, on 299 storage machines, and 141 machines of 2 cores that each ran a load generator, a gateway, a compute and a store.
The command is `writers --databases 0 --hot N --seconds 15 --warm-up 4`. Every commit was read back from cold.

| writers of 2 MB/s | rows, MB/s | uploads, MB/s | p50 / p99 / max, ms | |
| --- | --- | --- | --- | --- |
| 423 | 846 | 1,624 | 8.4 / 21 / 151 | |
| 705 | 1,409 | 2,503 | 9.1 / 243 / 1,764 | the full rate, but p99 is over 50 |
| 1,410 | 2,625 of 2,820 | 5,093 | 47 / 5,677 / 8,643 | the machines' limit |

The target's 3,000 is **missed** on these 581 cores. Extrapolated from the first row, it takes about 4,100 of them at that latency, with the tunnels, the stores and the generators.

### Upload lag

On the same machines: `writers --databases 20000 --hot 141 --seconds 100 --warm-up 4`, with `--log-disk-limit-mb 128`. From 12 to 62 s, every PUT fails.

| | measured |
| --- | --- |
| fullest log folder, sampled twice a second | 58 of 128 MiB |
| hot writers | slowed from 6 s into the outage, smoothly, to 1% of their rate |
| the 20,000 light writers, during the outage | their full rate, with a p99 of 11 to 17 ms in each 3 s |
| back to normal after the store's return | 16 s. The hot writers make up all that they had missed, at up to seven times their rate |
| light writers meanwhile | p99 up to 139 ms, and no wait over 0.7 s |
| PUTs, failed ones included | 490 a second over the run |
| commits lost, checked from cold | none. In 26 of the 141 shards an error in the clean-up may have cut the check short |

![The fullest log and both kinds of writer, while uploads stop](fleet-upload-lag.svg)

### Scaling

Measured at da266b0. A unit is ten machines: five for storage of 1 core, and two computes, a gateway, a store and a load generator of 2 cores each. The catalog is three more, of 2 cores,
or 8 for the largest cluster. Each run saturates its cluster, and the counts are for each unit. Figures are means, with the range in brackets. The goal is 80% of linear.

| | 1 unit: 7 runs on 4 clusters | 3 units: 2 clusters | of linear | 10 units: 2 runs | of linear |
| --- | --- | --- | --- | --- | --- |
| `writers --databases 256 --clients 256 --seconds 10`: commits/s | 17,800 (15,900 to 20,100) | 48,800 (48,200 to 49,400) | 92% | 161,600 (160,200 to 163,000) | 91% |
| `writers --databases 16 --clients 16 --work bulk --seconds 8`: MB/s | 60 (44 to 71) | 152 (138 to 166) | 84% | 541 (540 to 543) | 90% |
| `storm --streamed --sizes-mb 16 --compressibility 8 --wakes 2000 --seconds 2 --writers 0`: wakes finished a second | 92 (74 to 107) | 378 (364 to 393) | 136% | 900 (889 to 912) | 97% |

Wakes are limited by the storage machines' one core, and their curve is uneven: counted from three units, ten reach only 71%.

## What the figures of 0.4.0 replaced

Here 3674eee is the release before 834c3bd. [The figures of 834c3bd](final-figures.md) has its commands and runs.

### Wakes, before 0.4.0

`load storm` woke 7,500 fully cold databases of 1 GiB in 15 s, beside 1,000 writers. These are measured for each machine: medians of three runs in turn, with the worst in brackets.

| | baseline, one run | 3674eee | 834c3bd |
| --- | --- | --- | --- |
| a row by its key | 374 / 748 | 293 / 505 (506) | 294 / 504 (506) |
| through an index | 474 / 965 | 333 / 523 (529) | 334 / 524 (535) |
| a transaction | 671 / 1,167 | 341 / 525 (531) | 341 / 522 (534) |
| requests and MB for each wake | 8.5, 1.2 | 8.3, 2.2 | 8.3, 2.2 |
| CPU for each wake | 10.6 | 6.6 (7.8) | 7.6 (7.8) |
| the writers' commits | 2.0 / 5.6 | 1.9 / 4.5 (7.5) | 2.3 / 6.4 (17.6) |
| 20 wakes after a plain suspend | 4.4 / 6.3 | 4.1 / 5.1 (5.3) | 4.9 / 6.8 (7.1) |

The goal is to be no worse than 3674eee. Cold waits, requests and bytes meet it. **CPU misses it, and the last two rows are slower too.**

### Commits, before 0.4.0

Measured for each machine by `load versus`, as medians of three runs in turn. PostgreSQL waits for one of two standbys, and ran within 834c3bd's runs.

| on one database | baseline, one run | 3674eee | 834c3bd | PostgreSQL | goal |
| --- | --- | --- | --- | --- | --- |
| one client's update | 0.85 / 1.53 | 0.61 / 1.02 | 0.59 / 1.12 | 1.08 / 1.80 | |
| 256 clients' updates a second | 15,700 | 31,600 | 40,300 | 24,500 | 1.4 times 3674eee: **missed**, at 1.28 |
| 16 clients' five-statement orders a second | 6,200 | 7,600 | 11,000 | 6,900 | 1.15 times: met, at 1.45 |

In one run of `load writers`, 1,000 databases took 90,500 commits a second, or 6,100 for each core-second. That **misses** the goal of 10,000, which d8b5796 met on another machine.
At d8b5796, 20,000 databases that each commit once a second had a p99 of 4.1 (baseline 6.2), in three runs measured at full count.

Transactions sent a statement at a time commit about 100 times a second by default, from 1 ms away. With `concurrent_transactions`, 16 clients on busy rows commit 707 and 64 commit 1,332, against 865 and 1,878 for PostgreSQL's `READ COMMITTED`, and no try fails (`load interactive --work shop`, 37abd616, medians of three noisy runs).
On four shared cores, 16 clients of Drizzle reach 0.72 to 0.81 of PostgreSQL's rate, and those of SQLAlchemy 0.71 to 0.91. 64 plain clients with carts of several lines reach 0.68 to 0.82. The goal is 0.6, which both ORMs **missed** in some cases when they were last timed with 64 clients. [The journal](../decisions/commits/claims.md#beside-postgresql) has them all.

### Changed rows, before 0.4.0

These are runs of `load feed` at 1dcc17ee, in an `optimized` build. The whole cluster and the load shared four cores of a busy machine, so they vary widely. Ranges cover three runs, and [the journal](../decisions/clients/changed-rows.md#catching-up-and-waiting) has the others.

| | measured | goal |
| --- | --- | --- |
| from a commit's answer to a waiting consumer | 8.4 to 8.7 / 10 to 16 | p99 of 20 |
| commits a second with the feed on, against off, in nine rounds | 0.82 to 1.32 | 0.8 |
| changes a second, 1,000 to a call: a snapshot | 73,000 to 124,000 | 50,000 |
| commits of 1,000 rows, and one of 200,000 | 112,000 to 120,000, and 63,000 to 68,000 | 50,000 |
| commits of one row, with the current reader | 42,000 to 55,000 | 50,000: **missed** in most passes |
| the same from a cold, sleeping database, whose first call waits for about five trips to the store | 12,000 to 16,000 | 50,000: **missed** |
| a gateway's KB for each of 2,000 waiting clients, in two runs, and in one on reused connections | 17 and 24.5, and 19 | 30 |
| one connection's wait for 400,000 idle databases, in one run | no more CPU than without it, but the noise was 0.06 cores | 0.01 cores |

### The first page, before 0.4.0

A cold application sends 8 to 15 statements, one at a time. These are measured for each machine, with one page server, by [`cold-goals`](../../docs/benchmarks.md#every-goal-for-cold-reads). A first page's p99 is the slowest of 24 sessions, or of 12 at 8 GiB.

| 1 GiB | 3674eee, [earlier runs](../decisions/wakes/resident-levels.md#on-a-quiet-machine) | 834c3bd, one run | goal |
| --- | --- | --- | --- |
| fully cold, a new user | 689 / 1,197 | 626 / 831 | p99 1,000 |
| after an import | 1,165 / 1,942 | 827 / 1,179 | p99 1,000: **missed** |
| the new user's later pages | 636 / 1,847 | 10 / 708 | 100 / 800 |
| later visitors | 2,437 / 3,961 | 37 / 341 | 100 / 800 |
| writes | 498 / 1,183 | 17 / 141 | 100 / 800 |
| MB for the session, and after an import | 323, 347 | 306, 458 | 200: **missed** |
| requests, likewise | 581, 502 | 206, 302 | 250: an import **misses** |
| from the page server's disk, after a restart | 639 / 969 | 67 / 98 | 60 / 150: median **missed** |

Runs differ. [Other seeds](../decisions/wakes/cold-sessions.md), on shared machines, reached 1,111 for a new user and 1,522 after an import.

At 8 GiB, 0b05299 took 1,051 / 1,384 fully cold and 82 / 109 from disk, in one run each. The goals are 1,200 / 2,000 and 150 / 300.

On a link of 200 MB/s, fully cold sessions at 8 GiB [read single pages](../decisions/wakes/slots-first.md#result) when whole groups would queue. In one run of 059da2dd on a busy machine, 48 new users' first pages took 2,892 / 3,758 ms, where 937884c9's took 4,016 / 9,069 on a quiet one.
Their first answers had a p99 of 828 ms, against a goal of 900. After an import, the slowest of 24 first pages took 5,120 ms, and the slowest first answer **missed** with 984.

In five compressed days with footholds, [86.3% of first pages](../decisions/wakes/choosing-a-foothold.md#result) came within 300 ms, at 15.5 MB a wake, against goals of 85% and 40 MB. Their p99 was 536 ms. Before footholds, a flatter skew [**missed** both](../decisions/wakes/first-pages-of-residents.md#later-runs), with 74% and 70 MB. Each is one run.

### Hot writers, before 0.4.0

Each sends 2 MB/s to a table of 8 GiB (`load hot --size-mb 8192`). One compute with `--cache-mb=1024` and one page server shared twelve cores and one disk with the other nodes. Each figure is one run, measured for each machine: those for four [at 24111d27](../decisions/commits/starting-hot-writers.md#result), and the others [at f722f09d or just after](../decisions/commits/ten-writers-on-one-disk.md#result). Only the ten ran for five minutes.

| | measured | goal |
| --- | --- | --- |
| p99 from cold, for one and for four | 0.9 to 1.0 s, and 2.2 s. 937884c9 had 1.0 to 1.1, and 3.4 | no worse; 5 s |
| four, p99 after a fail-over | 3.7 s | 5 s |
| four, p99 after the first 15 s | 27 | 100 |
| ten, after the first 30 s | all 20 MB/s, at 20 / 774. Their cold start's backlog lasted 34 s | all, at a p99 of 100: **missed** |
| compute and page server, CPU ms a MB, for four and for ten | 189 and 209 | 230 |
| ten: bytes read and uploaded for each byte, and PUTs a MB | 1.57, 2.49 and 0.41 | 2, 2.5 and 0.5 |
| neighbours' p99 beside two and beside ten | 6.8 and 29, against 3.2 and 2.1 alone | twice: **missed** |

One writer also holds its rate at 50 GiB, and so does one that updates and deletes. With their indexes in memory, rows took [135 ms a MB](../decisions/commits/ten-hot-writers.md#result) in all roles, and blobs 29.

### Idle databases, before 0.4.0

An idle database has its [foothold](../../docs/homes.md) on disk, so its wake is not fully cold. These are measured for each machine at d3045130, on databases of 8 GiB with 200 MB/s for the page server.
Each figure is one run, and [the journal](../decisions/wakes/choosing-a-foothold.md#result) has the commands. The last three rows are from 74f75974, on new copies of 256 MiB.

| | sessions | measured | goal |
| --- | --- | --- | --- |
| a new user's first page | 120 | 450 / 599 | 600 / 950 |
| the same at 50 GiB | 12 | 487 / 567 | 600 / 950 |
| after an import | 24 | 732 / 918 | 900 / 1,300 |
| after its home's zone is lost, p99 | 12 | 2,359 | 2,500 |
| a new user's later pages and writes, p99 | 120 | 647 and 923 | 1,100 |
| MB for a session | 120 | 1.1 | 40 |
| the share of the size on two homes' disks | | 6.8% | 7% |
| a first row by its key and through an index, p99 | 400 | 284 and 298 | 350 |
| a first transaction, p99 | 200 | 298 | 500 |
| a join after a first row, p99, at 059da2dd | 100 | 476 | 700 |

An application whose keys are all random **misses** the goal. A new user of [better-auth](../decisions/wakes/choosing-a-foothold.md#a-real-application-misses-the-goal) at 481 MiB waited 1,040 / 1,337 ms for 0.7 MB, in one run of 24. With an unlimited link, 937884c9 took 384 / 604 from fully cold, and fetched 111 MB.

The rest of its cost was measured at full count, once, shortly before 6739793 and so without footholds, on a busy machine: `load idle --databases 400000 --woken 30000`.
An idle database took no store requests, no measurable CPU and no log disk. It took 519 bytes of disk over three catalog members, and 760 bytes of memory, caches included. Among ten million, each took 978 bytes of the catalog's tables.
