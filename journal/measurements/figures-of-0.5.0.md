# The figures of 0.5.0

Unless it says otherwise, each series had an otherwise idle virtual machine with 32 AMD EPYC cores, 128 GiB of memory and one disk, and release builds. Every run is here.
Times are in ms unless they say otherwise, and a pair is p50/p99. 44b444fa is 0.4.0, and 937884c9 is 0.3.0.

## One storage machine's share, at 4c42971e

```sh
SEED=11 LOAD=NEW/tidewell-load crates/apps/load/share-goals BINARY DISK_FOLDER /dev/shm/FOLDER
```

The two commits ran in turn, 44b444fa first, with seeds 11, 12 and 13 and the newer commit's generator. Each had made its own templates. No run had a failure. The hot writers' tables weren't read back from cold.
**The goals ran side by side,** each on cores of its own: twelve for the hot writers, with their store and generator, and four for each of five other lanes. Only the hot writers' nodes used the disk. All other folders were in memory.

**The host withheld CPU from 4c42971e's second run.** Its cores waited 299 s in all, against 0.8 s in that commit's other runs, and 5.7, 18.8 and 14.5 s in 44b444fa's. It is counted like the others, and is the worst for the hot writers and for capacity.
Later commits weren't timed here. [One of them](../bugs/storage/bug-lone-batch-opens-groups-for-a-backlog.md) changes when a cold writer opens further groups.

### The goals

These are medians of three, with the worst in brackets. The limit is what the hardware and the store allow.

| | 44b444fa | 4c42971e | limit | must | aim | the must is |
| --- | --- | --- | --- | --- | --- | --- |
| ten cold writers of 8 GiB: the longest wait, s | 33.7 (33.7) | 14.9 (22.3) | 4 to 8 | 12 | 6 | **missed** in two runs |
| when they have caught up, s | never within 60 | 45.3 (not within 60) | 13 to 19 | 35 | 20 | **missed** in two runs |
| their longest wait after losing compute and page server, s | 48.9 (50.1) | 18.8 (25.6) | | 20 | 8 | met, but for one run |
| their neighbours' p99, in the first 45 s | 42.7 (111) | 69.9 (126) | 3 | 50 | 10 | **missed** in every run |
| a fully cold first page at 1 GiB and 1 GB/s, p99: after an import | 1,783 (1,954) | 1,525 (1,641) | 555 | 0.3.0's 1,869 | 700 | met |
| and a new user's | 925 (930) | 932 (1,032) | 555 | 0.3.0's 989 | 700 | met |
| better-auth's idle first page, p99 | 1,142 (1,333) | 442 (609) | | 1,000 | 600 | met |
| a new user's first page at 8 GiB and 200 MB/s, p99: idle | 571 (625) | 600 (627) | 285 | no worse | 500 | **missed** by 29 ms, within 44b444fa's range |
| and fully cold | 3,604 (3,768) | 2,818 (2,972) | 555 | no worse | 2,000 | met |
| idle at 1 GiB and 200 MB/s, on applications not tuned on: the slowest of 96 first pages | 745 (774) | 657 (732) | 285 | 1,000 | 600 | met |
| and of their writes | 909 (910) | 692 (697) | 285 | 1,000 | 600 | met |
| cold wakes a second on two cores | 235 (198) | 235 (190) | | 331 | 500 | **missed** in every run |

Only better-auth reaches its aim. 0.3.0's figures are from [another sitting](#030-in-another-sitting), so those two verdicts are weak. 44b444fa also meets the musts on the applications not tuned on: those that once took 1,193 and 1,418 were others.

The misses' causes are recorded for [the writers and their neighbours](../decisions/commits/each-group-once.md#what-stands-in-the-way), [capacity](../decisions/wakes/cold-wakes-on-two-cores.md#what-stands-in-the-way), [idle pages](../decisions/wakes/trips-of-idle-sessions.md#what-stands-in-the-way-of-600-ms) and [cold ones](../decisions/wakes/narrow-links.md#what-stands-in-the-way).
**The writers did worse here than in those records,** where a Xeon machine gave a longest wait of 8.2 s, caught up at 16.5 s, and gave the neighbours 21 to 31 ms. These runs weren't profiled, so we don't know whether the disk or the cores made the difference.

### Hot writers

The neighbours' commits are p50/p99/longest, of about 1,500, 4,500 and 1,500. The page server's budget was 1,920 MiB, which is 2,013 MB. A loss is watched for 45 s, which caps 44b444fa's waits.

| commit, seed | from cold: longest wait; caught up, s | after the loss | neighbours alone | in the first 45 s | in the next 15 s | peak MB: compute; page server | after the loss |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 44b444fa, 11 | 25.7; over 60 | 48.9; over 45 | 1.57/8.87/13.9 | 7.83/111/164 | 16.3/67.6/451 | 2,230; 3,286 | 2,161; 4,763 |
| 4c42971e, 11 | 9.97; 29.7 | 17.8; 38.3 | 1.67/4.77/12.7 | 8.79/52.8/189 | 5.67/13.8/25.0 | 2,015; 1,893 | 2,098; 1,974 |
| 44b444fa, 12 | 33.7; over 60 | 47.5; over 45 | 1.75/4.17/13.3 | 6.08/42.7/111 | 17.4/84.5/297 | 2,084; 2,943 | 1,960; 4,046 |
| 4c42971e, 12 | 22.3; over 60 | 25.6; over 45 | 2.39/9.43/17.0 | 19.0/126/262 | 12.6/30.3/48.9 | 2,048; 1,985 | 2,119; 1,925 |
| 44b444fa, 13 | 33.7; over 60 | 50.1; over 45 | 1.78/6.25/20.7 | 6.09/37.6/91.4 | 18.7/61.3/581 | 2,109; 3,021 | 1,972; 4,384 |
| 4c42971e, 13 | 14.9; 45.3 | 18.8; 41.8 | 1.60/7.33/17.7 | 12.2/69.9/118 | 5.66/13.6/17.8 | 2,046; 1,896 | 2,088; 1,924 |

### Fully cold sessions

Each cell has the first page, and then the write. With 24 sessions at 8 GiB and 48 at 1 GiB, a p99 is the slowest.

| commit, seed | 8 GiB and 200 MB/s: after an import | a new user | 1 GiB and 1 GB/s: after an import | a new user |
| --- | --- | --- | --- | --- |
| 44b444fa, 11 | 3,178/4,960; 505/995 | 2,634/3,418; 653/1,025 | 965/1,954; 172/882 | 616/925; 214/833 |
| 4c42971e, 11 | 2,970/3,985; 370/788 | 1,999/2,679; 546/901 | 822/1,641; 197/877 | 590/1,032; 199/985 |
| 44b444fa, 12 | 3,465/4,948; 338/998 | 2,714/3,604; 659/1,114 | 927/1,677; 226/1,005 | 580/800; 234/903 |
| 4c42971e, 12 | 2,890/4,004; 373/825 | 1,942/2,818; 392/881 | 815/1,283; 229/1,486 | 588/793; 220/945 |
| 44b444fa, 13 | 3,275/4,608; 446/955 | 2,779/3,768; 722/1,119 | 999/1,783; 145/812 | 605/930; 197/1,098 |
| 4c42971e, 13 | 3,060/4,182; 350/714 | 2,070/2,972; 750/958 | 827/1,525; 163/715 | 601/932; 185/1,034 |

### Idle sessions, and capacity

Footholds took 5.6% of the size at 8 GiB, and 5.5% elsewhere, in every run. The three columns have 48, 96 and 24 sessions. `school` came out about a fifth over its stated size, for both commits, which c7815cd3 has since mended.

| commit, seed | 8 GiB: first page; write | `helpdesk` and `school` at 1 GiB | better-auth: first page; GETs; MB | wakes a second: held; missed at |
| --- | --- | --- | --- | --- |
| 44b444fa, 11 | 445/571; 455/820 | 402/745; 410/910 | 791/1,333; 37; 0.2 | 235; 256 |
| 4c42971e, 11 | 428/627; 372/871 | 392/615; 330/676 | 325/384; 35; 79.7 | 279; 330 |
| 44b444fa, 12 | 418/552; 444/880 | 407/774; 404/786 | 851/1,069; 54; 1.1 | 235; 256 |
| 4c42971e, 12 | 431/591; 353/748 | 422/657; 333/692 | 312/609; 34; 79.8 | 190; 198 |
| 44b444fa, 13 | 469/625; 401/987 | 414/635; 443/909 | 804/1,142; 34; 0.1 | 198; 216 |
| 4c42971e, 13 | 470/600; 356/836 | 408/732; 355/697 | 341/442; 31; 79.7 | 235; 256 |

## The hot writers alone, at 3076e90b

This machine had 32 Xeon cores, and ran `GOALS=hot` in turn with 44b444fa. Nothing else used its disk, and in the first pair small clusters ran on other cores. 3076e90b was built without link-time optimization, and 44b444fa with it. No run had a failure.

| commit, seed | from cold: longest wait; caught up, s | after the loss | neighbours alone | in the first 45 s | in the next 15 s | the page server's peak MB; after the loss |
| --- | --- | --- | --- | --- | --- | --- |
| 44b444fa, 21 | 18.3; over 60 | 46.6; over 45 | 0.96/2.29 | 4.67/21.7 | 10.1/63.5 | 3,244; 4,521 |
| 3076e90b, 21 | 7.68; 14.0 | 13.2; 21.1 | 1.04/1.74 | 2.48/20.7 | 2.04/5.46 | 1,892; 1,962 |
| 44b444fa, 22 | 15.7; 54.8 | 46.8; over 45 | 0.91/1.41 | 5.29/30.4 | 6.96/172 | 3,238; 4,658 |
| 3076e90b, 22 | 8.87; 14.6 | 14.2; 23.7 | 1.08/1.72 | 2.61/20.3 | 2.62/8.45 | 1,901; 2,011 |
| 44b444fa, 23 | 15.7; 58.7 | 47.4; over 45 | 0.94/1.34 | 4.71/21.6 | 10.4/135 | 3,345; 4,957 |
| 3076e90b, 23 | 7.97; 12.8 | 14.2; 23.2 | 0.99/1.55 | 2.51/17.3 | 2.21/6.82 | 1,892; 1,951 |

Here all four musts hold in every run, and so does the aim for catching up. 44b444fa's longest wait is also half of what it was on the EPYC machine, so the gap between the two series lies in the machine or in the five clusters beside it, and not in the later commits.

One more run at 3076e90b, beside a compiler, lost both nodes and then read all ten tables back from cold, with no failure.

## 0.3.0, in another sitting

937884c9 ran the same script and seeds with `GOALS='capacity|cold-spare'`, and so on an emptier machine. The host withheld CPU from the third run.

| seed | wakes a second | first page at 1 GiB and 1 GB/s: after an import | a new user's |
| --- | --- | --- | --- |
| 11 | 291 | 884/2,055 | 687/1,264 |
| 12 | 304 | 848/1,313 | 642/858 |
| 13 | 235 | 863/1,869 | 661/989 |

## Beside the baseline, at 2b3d9209

e808f55 ran first in each pair. **The host withheld CPU in five runs of six,** so the commits' figures are rough. The storm had `--follow-ups 20 --no-scan`, and was otherwise [as below](#the-storm-and-commits-before-the-work-on-speed).

| | e808f55, in three runs | 2b3d9209 |
| --- | --- | --- |
| seconds that the cores waited for the host | 0.5, 365, 91 | 49, 380, 140 |
| a cold row by its key | 376/744, 411/779, 379/758 | 300/514, 296/511, 292/498 |
| by an index | 483/1,016, 534/1,044, 481/993 | 337/535, 336/542, 334/518 |
| a transaction | 668/1,130, 749/1,262, 677/1,147 | 348/537, 350/527, 336/535 |
| 20 joins | 3,664/6,574, 4,024/6,648, 3,101/5,992 | 673/959, 690/828, 666/942 |
| the writers meanwhile | 2.04/10.9, 11.4/36.2, 1.96/16.9 | 4.04/19.3, 4.62/24.0, 2.47/50.9 |
| CPU ms; requests; MB for a wake, medians | 10.9; 8.4; 1.2 | 8.8; 9.0; 2.3 |
| `update1` | 0.74/1.16, 1.58/5.32, 0.88/1.62 | 0.77/2.29, 1.98/5.31, 0.52/0.91 |
| its commits for each core-second, polling included | 1,173, 598, 974 | 361, 398, 462 |
| `update256` a second | 17,440, 13,304, 14,751 | 32,959, 18,912, 33,220 |
| `order16` a second | 6,831, 3,531, 4,670 | 9,439, 4,856, 9,389 |
| `writers`: commits for each core-second | 5,934, 4,958, 4,799 | 5,565, 4,969, 4,925 |

The second storm at 2b3d9209 counted one failure, whose text wasn't kept. It ran under `timeout 220`, which counts as one, and was the longest run. So that is the likely cause, but it isn't confirmed. All its wakes and joins were answered.

## The storm and commits, before the work on speed

a0134f69 has 0.5.0's features and none of that work. It ran in turn with 44b444fa.

```sh
load storm --streamed --sizes-mb 1024 --population 9000 --wakes 7500 --seconds 15 --writers 1000
```

| commit, run | `storm`, p99: by key; by index; a transaction | `versus`: `update1`, p50 | `update256` a second | `order16` a second | `writers`: commits for each core-second |
| --- | --- | --- | --- | --- | --- |
| 44b444fa, 1 | 506; 520; 534 | 0.547 | 39,420 | 11,892 | 6,812 |
| a0134f69, 1 | 493; 521; 530 | 0.548 | 34,961 | 11,894 | 6,934 |
| 44b444fa, 2 | 497; 528; 534 | 0.457 | 43,779 | 12,778 | 7,376 |
| a0134f69, 2 | 505; 536; 531 | 0.562 | 40,139 | 12,524 | 6,775 |
| 44b444fa, 3 | 513; 522; 540 | 0.535 | 37,632 | 12,931 | 6,901 |
| a0134f69, 3 | 494; 524; 530 | 0.551 | 38,244 | 11,757 | 6,646 |

The storms are level. Each median of the commits is 2 to 7% worse at a0134f69, which is less than 44b444fa's own spread.
