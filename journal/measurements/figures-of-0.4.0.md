# The figures of 0.4.0

Each series had an idle 32-core AMD EPYC virtual machine with 128 GiB of memory and one disk. Every commit was built with `--release` and `CARGO_PROFILE_RELEASE_LTO=false`, and driven by the newer commit's generator.
Every run is here. Times are p50/p99/longest in ms. 937884c9 is 0.3.0, and e808f55 is the baseline.

## The storm and commits, at 8ce75ed0

One cluster ran at a time, and 937884c9 always ran first. No run had a failure. The cores waited for the host 3 to 4 s in the first two rounds, and 39 s in the third.

```sh
load() { tidewell-load --tidewell BINARY --seed SEED "$@"; }
load storm --streamed --sizes-mb 1024 --population 9000 --wakes 7500 --seconds 15 --writers 1000 --follow-ups 20 --no-scan
load versus --seconds 2 --cases update1,update256,order16
load writers --databases 1000 --clients 1000 --seconds 3 --warm-up 1
```

| `storm`, seed | by key | by index | transaction | 20 joins | writers before | writers during | warm wake | CPU: all; catalog; page servers | requests, MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 937884c9, 11 | 293/502/563 | 330/528/728 | 343/524/604 | 619/852 | 1.52/3.07 | 2.18/10.2/20.4 | 3.88/5.03 | 7.87; 0.68; 5.04 | 8.33, 2.21 |
| 8ce75ed0, 11 | 294/503/586 | 333/536/682 | 347/540/665 | 580/799 | 1.51/3.10 | 2.45/8.54/14.0 | 3.88/4.98 | 2.70; -1.80; 2.26 | 8.25, 2.19 |
| 937884c9, 12 | 288/486/554 | 334/523/630 | 341/526/604 | 614/753 | 1.16/2.32 | 2.04/8.74/15.5 | 3.85/5.47 | 6.25; 0.62; 3.46 | 8.32, 2.23 |
| 8ce75ed0, 12 | 291/507/567 | 336/521/636 | 340/541/670 | 536/825 | 1.61/3.76 | 2.32/8.33/15.3 | 3.85/4.70 | 2.63; -1.58; 2.20 | 8.27, 2.21 |
| e808f55, 11 | 370/743/1,132 | 472/990/1,155 | 662/1,165/1,435 | 3,492/6,607 | 1.27/2.44 | 1.73/5.84/28.2 | 4.36/5.22 | 9.65; 2.61; 4.17 | 8.45, 1.16 |
| 937884c9, 13 | 295/501/556 | 334/525/599 | 340/539/585 | 596/753 | 1.32/2.71 | 2.16/12.8/22.1 | 4.28/5.25 | 6.81; 0.67; 3.71 | 8.35, 2.24 |
| 8ce75ed0, 13 | 291/496/657 | 331/522/659 | 347/540/679 | 570/875 | 1.85/4.42 | 4.17/12.8/20.0 | 4.00/4.76 | 2.98; -1.60; 2.45 | 8.27, 2.22 |

A wake's CPU is the storm's, less the rate just before it. The catalog's is negative at 8ce75ed0, so it had more to do just after the evictions than in the storm. **So the fall from about 7 to 2.7 ms is false.** An independent tester later found that work: the looks at footholds, whose backlog was subtracted as the baseline. Counting all CPU in the storms of `load capacity`, a wake took 8.34 ms against 937884c9's 6.86, and with those looks put off 7.16 against 9.09. Each is one pair on a busy machine.

| PostgreSQL in brackets | sync | one client | 256 clients' updates a second | 16 clients' orders | `writers`: commits a second | for each core-second; with the suspend | µs a commit: all; compute |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 937884c9, 11 | 0.127 | 0.501/0.842 (0.828/1.18) | 43,235 (33,381) | 12,294 (8,269) | 108,177 | 7,031; 6,315 | 142; 84 |
| 8ce75ed0, 11 | 0.130 | 0.552/0.902 (0.846/1.19) | 32,867 (28,648) | 9,639 (8,275) | 112,046 | 6,876; 6,127 | 145; 88 |
| 937884c9, 12 | 0.148 | 0.503/0.829 (0.838/1.24) | 42,327 (32,046) | 13,146 (8,232) | 113,254 | 7,280; 6,480 | 137; 81 |
| 8ce75ed0, 12 | 0.155 | 0.564/0.912 (0.850/1.18) | 39,957 (31,684) | 12,087 (7,767) | 107,038 | 6,452; 5,737 | 155; 93 |
| e808f55, 11 | 0.134 | 0.716/1.18 (0.952/1.41) | 16,568 (31,111) | 7,081 (7,904) | 115,959 | 5,730; 5,282 | 175; 95 |
| 937884c9, 13 | 0.160 | 0.563/0.909 (0.866/1.32) | 36,854 (30,833) | 10,930 (8,297) | 107,080 | 6,794; 6,090 | 147; 87 |
| 8ce75ed0, 13 | 0.153 | 0.588/1.51 (0.949/1.38) | 41,965 (29,907) | 10,111 (7,380) | 98,851 | 5,982; 5,319 | 167; 101 |

## Transactions and the feed, at 8ce75ed0

These ran once, on the same machine, with no failure. A bare round trip took 2.21 ms. There was no time for the ORMs with 16 clients.

```sh
load interactive --client-delay-us 1000 --seconds 2 --begin concurrent,pg --clients N --work WORK [--orm PROGRAM]
load feed --seconds 1.5 --databases 2000 --reuse-connections
```

| PostgreSQL in brackets | commits a second | wait | % of tries failed | % of rows that a reader missed |
| --- | --- | --- | --- | --- |
| 16, `returning` | 664 (767) | 23.6/32.5 (20.5/27.4) | 0 | 0 (3.0) |
| 16, `mixed` | 718 (841) | 22.8/28.0 (20.2/26.3) | 0 | 0 (25) |
| 16, `shop` | 821 (907) | 21.0/35.0 (19.6/28.4) | 0 | 0 (3.6) |
| 16, `cart` | 360 (526) | 42.3/70.1 (29.6/59.3) | 0 | 0 (34) |
| 64, `returning` | 1,184 (1,876) | 52.8/81.3 (27.4/223) | 0 | 0 (11) |
| 64, `mixed` | 1,670 (1,958) | 38.9/48.7 (28.1/185) | 0 | 0 (60) |
| 64, `shop` | 1,352 (2,133) | 30.0/277 (26.8/129) | 0.034 | 0 (21) |
| 64, `cart` | 436 (717) | 141/209 (37.1/783) | 0 | 0 (50) |
| 64 of Drizzle, `returning` | 678 (1,152) | 89.7/162 (38.8/388) | 0 | 0 (16) |
| 64 of Drizzle, `shop` | 846 (1,626) | 44.0/496 (36.1/141) | 0.051 | 0 (22) |
| 64 of SQLAlchemy, `returning` | 598 (1,143) | 102/189 (46.9/195) | 0 | 0 (19) |
| 64 of SQLAlchemy, `shop` | 809 (1,357) | 48.5/536 (41.6/184) | 0 | 0 (28) |

| `feed` | |
| --- | --- |
| from a commit's answer to a consumer; to a team's follower | 8.15/10.1/10.3; 0.31/0.76/0.86 |
| commits a second, off and on | 13,344 and 13,387; 13,884 and 14,166; 13,615 and 12,431 |
| changes a second, at 1,000 and 10,000 to a call: a snapshot | 112,340; 514,992 |
| commits of one row | 50,848; 124,587 |
| the same from the store | 29,180; 125,993 |
| commits of 1,000 rows | 235,159; 459,821 |
| one commit of every row | 111,944; 267,944 |
| the gateway's KB for each waiter | 24.2 |
| CPU ms a second: idle, just after the 2,000 creations; more for a team's wait; more for all waiters | 108, of which the catalog had 71; 8; 55 |

## Commits in the other order, at e70c6894

This and all that follows ran on a second machine. Here the newer commit ran first, and last of all with `--unconfined` on its computes, gateways and log nodes, which was no faster. The command was `load versus --only tidewell --seconds 1 --cases update1,update256,order16`.

| seed | sync | one client | 256 clients' updates a second | 16 clients' orders |
| --- | --- | --- | --- | --- |
| e70c6894, 14 | 0.162 | 0.541/0.882 | 42,324 | 11,757 |
| 937884c9, 14 | 0.111 | 0.527/0.859 | 39,364 | 11,216 |
| unconfined, 14 | 0.127 | 0.540/0.865 | 36,045 | 11,414 |
| e70c6894, 15 | 0.142 | 0.539/0.900 | 38,649 | 11,805 |
| 937884c9, 15 | 0.142 | 0.525/0.905 | 41,775 | 11,676 |
| unconfined, 15 | 0.153 | 0.597/0.975 | 37,681 | 11,673 |
| e70c6894, 16 | 0.157 | 0.576/0.946 | 38,238 | 11,024 |
| 937884c9, 16 | 0.148 | 0.525/0.826 | 45,183 | 11,184 |
| unconfined, 16 | 0.151 | 0.679/1.08 | 35,870 | 10,893 |

A lone client's median is slower in all six pairs, by 3 to 12%.

## Wakes, at e70c6894

These are the jobs of `crates/apps/load/wake-goals NEW OLD FOLDER`, in eight lanes of four cores. They ran in two parts, of 860 and 440 s, so the two versions ran side by side and not in turn. No job that ended had a failure.
A job that was still running at a part's end was stopped, and its log wasn't read. So `cold-1000` and the later seeds of `idle` gave nothing, and `lost-zone` never started. An `idle` job takes about 510 s, and a `cold` one up to 650.
59a27ccf came later. It has a wake check its foothold's upper pages before its head settles, and that isn't in these figures.

| sessions | count | first answer | first page | later page | write | requests, MB |
| --- | --- | --- | --- | --- | --- | --- |
| cold, new user, 937884c9 | 216 | 993/1,786/1,960 | 4,313/8,413/8,643 | 645/3,125/5,083 | 962/1,568/1,599 | 356, 191 |
| the same, e70c6894 | 216 | 569/929/981 | 2,765/3,928/4,293 | 11.5/1,548/1,961 | 668/1,300/1,371 | 1,798, 122 |
| cold, import, 937884c9 | 216 | 971/1,691/1,780 | 8,024/12,640/13,287 | 380/5,951/7,234 | 696/1,464/1,585 | 391, 216 and 399, 236 |
| the same, e70c6894 | 216 | 540/896/1,312 | 3,060/4,796/4,989 | 230/2,429/2,767 | 489/1,062/1,125 | 1,878, 128 and 1,775, 146 |
| `s3`: cold, new user, 937884c9 | 216 | 459/1,166/1,385 | 3,654/8,180/8,929 | 367/3,580/4,960 | 368/758/1,066 | 349, 171 |
| the same, e70c6894 | 216 | 252/493/529 | 1,175/2,033/2,193 | 9.94/775/1,322 | 238/540/590 | 1,037, 106 |
| `s3`: cold, import, 937884c9 | 72 | 538/1,025 | 7,209/12,042 | 212/6,410/7,922 | 219/648 | 387, 199 |
| the same, e70c6894 | 72 | 220/942 | 1,457/2,010 | 114/1,014/1,051 | 175/408 | 1,100, 110 |
| idle, new user | 216 | 19.3/52.7/94.5 | 464/699/792 | 7.21/601/1,502 | 507/991/1,052 | 466 to 510, 2.3 to 2.4 |
| idle, import | 72 | 19.9/60.6 | 749/1,092 | 16.0/1,112/1,149 | 173/502 | 547 to 564, 2.2 to 3.6 |
| `s3`: idle, new user | 72 | 20.3/98.5 | 210/380 | 8.43/236/259 | 148/442 | 289, 1.9 |
| `s3`: idle, import | 24 | 17.6/30.7 | 330/427 | 10.0/581 | 51.4/141 | 312, 1.7 |
| 1 GiB: idle, new user | 48 | 18.8/36.0 | 456/613 | 7.74/628/694 | 423/911 | 637, 2.7 |
| 1 GiB: idle, import | 24 | 22.3/444 | 759/1,221 | 12.6/1,467 | 135/400 | 657, 15.6 |
| 1 GiB: resident, 937884c9 | 48 | 15.4/57.7 | 90.9/456 | 12.1/143/201 | 15.3/327 | 7.3, 0.02 |
| the same, e70c6894 | 48 | 17.2/39.9 | 55.2/133 | 6.86/42.1/45.1 | 15.4/47.6 | 23, 1.2 |

The idle first pages' three seeds gave 453/654, 447/615 and 474/792, and after an import 736/1,092, 762/934 and 722/1,087. The cold imports' two seeds gave 3,338/4,989 and 2,974/4,735, beside 937884c9's 8,905/13,287 and 7,340/11,264.
Each cold session's user was new, but earlier days had touched 40% of its pages. The residents shared the disk with other clusters, which may be why 937884c9's were slow.

| rows, at 256 MiB | count of each | by key | by index | transaction | a join after a row | writers | CPU a wake | requests, MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cold, 937884c9 | 200 | 283/501 | 336/521 | 332/499 | | 1.78/5.73 | 9.17 | 8.53, 2.21 |
| cold, e70c6894 | 200 | 306/511 | 342/527 | 348/510 | | 1.77/14.9 | 10.6 | 8.49, 2.20 |
| `s3`: cold, 937884c9 | 200 | 86.8/255 | 103/223 | 114/267 | | 1.53/35.5 | 7.33 | 4.72, 1.24 |
| `s3`: cold, e70c6894 | 200 | 88.8/230 | 110/247 | 111/237 | | 1.78/8.73 | 8.63 | 4.70, 1.23 |
| idle, two seeds | 120 | 140/271 | 150/285 | 198/295 | 255/531 | 1.70/8.14 | 12.7 and 9.41 | 5.4, 0.84 |
| `s3`: idle | 60 | 45.7/278 | 54.9/220 | 63.7/143 | 112/241 | 3.50/16.2 | 8.91 | 3.99, 0.46 |

`capacity` on two cores held 258 wakes a second and missed at 281. 937884c9 held 331 and missed at 392. In these small storms a cold wake also took a sixth more CPU than 937884c9's, which speaks against the large storm's gain.

## Hot writers, at e70c6894

One cluster ran at a time, with the store's folder in memory. Each began as a copy of one that had imported the table. None had a failure, and none ended with the check from cold.

```sh
load --node-cores 0-11 --up "--computes 1 --page-servers 1 --node-option compute=--cache-mb=1024 --node-option page=--disk-cache-mb=20000 \
    --node-option page=--cache-mb=1280 --node-option page=--ingest-mb=640" hot --size-mb 8192 --quick FLAGS
# ten:  --databases 10 --warm-up 30 --seconds 300 --neighbours 100
# four: --databases 4 --warm-up 20 --seconds 30 --neighbours 100 --fail-over 15
# one:  --databases 1 --warm-up 15 --seconds 1
```

| | 937884c9, four | e70c6894, four | e70c6894, ten |
| --- | --- | --- | --- |
| first 15 s | 2,750/4,784/4,952 | 289/3,287/3,727 | 10,969/16,646/18,727 |
| the rest of the warm-up | 3,379/5,972/6,087 | 14.5/27.5/33.9 | 19,759/25,919/26,591 |
| then | 8,757/16,589/17,089 | 14.7/27.0/39.4 | 22.6/22,561/26,722 |
| after a fail-over | 7,959/11,510/11,796, and 352 unsent | 92.4/3,551/4,053 | |
| MB/s | 5.75 | 8.01 | 21.0, with the backlog |
| neighbours: alone; beside | 1.97/2.97; 5.17/22.5 | 2.06/3.06; 3.09/7.56 | 1.66/2.56; 5.52/313/2,662 |
| CPU ms a MB: all; compute; page server | 1,221; 317; 803 | 252; 148; 45 | 279; 151; 93 |
| for each byte: read from the tier; from the store; uploaded | 183; 62; 2.22 | 1.14; 0; 2.08 | 2.89; 0.81; 2.49 |
| PUTs a MB | 0.736 | 0.383 | 0.388 |
| upload lag's p99, in each half | 6,066; 5,145 | 10,306; 9,683 | 14,008; 10,297 |
| peak MB: compute; page server | 1,740; 2,480 | 1,787; 1,991 | 2,115; 3,232 |

One writer's first 15 s, in turn, took 11.2/913, 12.2/1,060 and 10.7/1,254, against 937884c9's 16.3/1,195, 15.5/1,175 and 16.4/1,255.

**The ten did far worse than in [their last run](../decisions/commits/ten-writers-on-one-disk.md#result),** and the cause isn't known. That run had another machine, four readers in place of eight, and an older split of the compute's memory.
Here the fill was slow, and the page server was at its busiest meanwhile:

| the 30 s up to | 30 | 60 | 90 | 120 | 150 | 180 to 300 |
| --- | --- | --- | --- | --- | --- | --- |
| MB/s of records that reach the page server | 8.2 | 15.0 | 19.1 | 21.4 | 19.0 | 16.6 to 16.8 |
| thousands of pages fetched a second | 45.5 | 27.7 | 8.3 | 2.8 | 0.1 | 0 |
| the page server's cores | 7.5 | 4.8 | 3.4 | 3.0 | 1.7 | 1.0 to 1.2 |
| MB/s from the store | 401 | 94 | 2 | 3 | 4 | 1 |
| thousands of the disk's reads a second | 21 | 73 | 95 | 96 | 64 | 62 to 65 |

## Not taken

A lost zone, a link of 1 GB/s, 50 GiB, the week, the capacity for idle wakes, a real application, `sync`, ten hot writers on 937884c9, and a check of hot writers' tables from cold.
