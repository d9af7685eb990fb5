# What the fixes of 0.3.0 cost

At bebefb18, 256 clients commit 9% less a second than at 7bae59b3, by the medians, and no median is worse than the old commit's range. But that says little: a busy host disturbed two of 7bae59b3's three runs and one of bebefb18's, so the medians favour bebefb18. In the quiet runs alone, a wake takes about 50% more of the catalog's CPU and the rate of 256 clients is 7% to 13% lower. Earlier measurements showed much the same, so take both costs as still there.

Release builds of 7bae59b3 (0.2.0) and bebefb18 ("Index the fix for undrained log nodes") ran in turn, three times each with no warm-up run, on one 32-core AMD EPYC virtual machine that ran nothing else but shared its host. Commits after bebefb18 were not measured. The generator's source differs in one line: at bebefb18 it sets `journal_mode = DELETE` on the files it makes. Every answer was checked, and none failed.
These are short forms, with cold databases of 128 MiB, so they don't compare with the figures for 1 GiB.

```sh
cargo build --release -p tidewell -p tidewell-load
load() { target/release/tidewell-load --tidewell target/release/tidewell --seed 11 "$@"; }
load storm --streamed --sizes-mb 128 --population 1500 --wakes 1200 --seconds 6 --requests key,transaction --writers 50 --follow-ups 1 --no-scan
load versus --only tidewell --seconds 4 --cases update1,update256
load --up "--page-servers 1" sessions --apps tracker,market,accounts --sizes-mb 128 --days 1 --scan-share 0 --cases new --databases 12 --rate 2 --pause 0.3
```

Times are in ms, except in the last row. Runs are in order, with the median in bold. The change is between the medians. The last column places the new median against the old commit's range.

| | 7bae59b3 | bebefb18 | change | new median |
| --- | --- | --- | --- | --- |
| cold first read, p50 | 312; **304**; 286 | **284**; 283; 286 | -7% | outside |
| its p99 | 519; 489; **504** | 507; 483; **503** | 0% | inside |
| cold first write, p50 | 364; **353**; 335 | 343; 337; **338** | -4% | inside |
| its p99 | 559; **541**; 493 | **541**; 511; 546 | 0% | inside |
| one-row commit, p50 | 1.65; **0.636**; 0.555 | 1.43; 0.555; **0.586** | -8% | inside |
| its p99 | 4.78; **1.92**; 0.928 | 4.04; 0.956; **1.07** | -44% | inside |
| 256 clients, commits a second | 19,670; **44,395**; 46,428 | 21,383; 43,118; **40,216** | -9% | inside |
| a commit during the storm, p50 | **4.14**; 4.71; 1.27 | 4.02; 1.65; **1.69** | -59% | inside |
| its p99 | **22.0**; 22.4; 3.03 | 15.4; **3.59**; 3.43 | -84% | inside |
| a new user's cold first page, p50 | 347; **329**; 326 | 329; **321**; 306 | -2% | outside |
| the slowest of 12 | 453; **452**; 344 | 369; **350**; 338 | -23% | inside |
| store requests for each such user | 25.7; **25.2**; 25.1 | 25.5; 25.1; **25.3** | 0% | inside |
| CPU for each wake of the storm | 15.4; **11.0**; 6.80 | 10.4; 7.46; **7.98** | -27% | inside |
| the catalog's part | **0.845**; 0.856; 0.504 | 1.10; 0.744; **0.761** | -10% | inside |
| seconds that the cores waited for the host | 125; **59.2**; 0.75 | 117; 0.19; **3.04** | | |

The first two runs of 7bae59b3 and the first of bebefb18 were disturbed, as the last row shows. They count in the medians and ranges. So the lower times and CPU in the table don't show a gain. In every row the two commits' ranges meet.

The quiet runs are the third of 7bae59b3 and the last two of bebefb18. Against that one old run, both new ones were worse in these rows:

| | bebefb18's second run | its third |
| --- | --- | --- |
| the catalog's CPU for each wake | +48% | +51% |
| all CPU for each wake | +10% | +17% |
| 256 clients, commits a second | -7% | -13% |
| a commit during the storm, p50 | +30% | +33% |
| its p99 | +18% | +13% |
| one-row commit, p99 | +3% | +15% |
| cold first write, p50 | +1% | +1% |
| its p99 | +4% | +11% |

One old run gives no range, so these sizes are uncertain. No cause was isolated.

## Earlier measurements

Three commits with fewer of the fixes were each compared with 7bae59b3 in the same way, on separate occasions. The latest comes first, with its medians only.

| | 7bae59b3 | 354b12d2 | new median |
| --- | --- | --- | --- |
| cold first read, p50 | 292 | 289 | inside |
| cold first write, p50 | 342 | 337 | inside |
| one-row commit, p50 | 0.554 | 0.604 | inside, +9% |
| 256 clients, commits a second | 39,367 | 37,795 | inside, -4% |
| a new user's cold first page, p50 | 337 | 333 | inside |
| CPU for each wake of the storm | 9.39 | 9.17 | inside |
| the catalog's part | 0.657 | 0.884 | outside, +35% |

7bae59b3's first run was disturbed: its cores waited 12.7 s for the host. The ranges of the rate and of the one-row commit met only because of that run.

| | 7bae59b3 | 3ef96c47 | new median |
| --- | --- | --- | --- |
| cold first read, p50 | 299; 283; **291** | **288**; 288; 284 | inside |
| cold first write, p50 | 351; 335; **337** | 333; 346; **344** | inside |
| one-row commit, p50 | 0.523; 0.589; **0.528** | **0.577**; 0.624; 0.517 | inside |
| 256 clients, commits a second | 48,004; 43,542; **47,812** | **39,265**; 38,863; 39,280 | outside, -18% |
| a new user's cold first page, p50 | **319**; 336; 319 | 323; 337; **328** | inside |
| store requests for each such user | 25.1; 25.6; **25.2** | 25.2; **25.4**; 25.6 | inside |
| the catalog's CPU for each wake | 0.579; **0.572**; 0.556 | 0.878; **0.875**; 0.793 | outside, +53% |

No run's cores waited more than 0.61 s for the host. The rate of 256 clients and the catalog's CPU were worse in every run of 3ef96c47 than in any of 7bae59b3.

| | 7bae59b3 | bafb9d0f | new median |
| --- | --- | --- | --- |
| cold first read, p50 | **291**; 295; 289 | 294; 286; **289** | inside |
| cold first write, p50 | 345; **336**; 332 | 333; **336**; 341 | inside |
| one-row commit, p50 | **0.539**; 0.588; 0.509 | **0.568**; 0.535; 0.665 | inside |
| 256 clients, commits a second | **48,396**; 47,990; 49,270 | **40,441**; 46,766; 27,332 | outside, -16% |
| a new user's cold first page, p50 | 333; **330**; 326 | **331**; 306; 338 | inside |
| store requests for each such user | **25.2**; 25.1; 25.2 | 28.2; **27.5**; 27.2 | outside, +9% |
| the catalog's CPU for each wake | 0.538; **0.582**; 0.597 | 0.761; **0.881**; 1.09 | outside, +51% |

bafb9d0f's third run was disturbed: its cores waited 42 s for the host. It counts in the medians.
