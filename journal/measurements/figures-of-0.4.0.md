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

A wake's CPU is the storm's, less the rate just before it. The catalog's is negative at 8ce75ed0, so it had more to do just after the evictions than in the storm. That work wasn't identified, and it may lower the page servers' figure too.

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
