# What the fixes of 0.3.0 cost

At 354b12d2, a wake takes 35% more of the catalog's CPU than at 7bae59b3. The medians of cold reads, cold writes, single commits, first pages and 256 clients' rate stay within the old range. That range is wide for the rate, so this doesn't show that the 18% loss measured earlier is gone.

Release builds of 7bae59b3 (0.2.0) and 354b12d2 ("Give a log node no work until its arrival has a witness") ran in turn, three times each with no warm-up run, on one otherwise idle 32-core AMD EPYC virtual machine. Commits after 354b12d2 were not measured. The generator's source differs in one line: at 354b12d2 it sets `journal_mode = DELETE` on the files it makes. Every answer was checked, and none failed.
These are short forms, with cold databases of 128 MiB, so they don't compare with the figures for 1 GiB.

```sh
cargo build --release -p tidewell -p tidewell-load
load() { target/release/tidewell-load --tidewell target/release/tidewell --seed 11 "$@"; }
load storm --streamed --sizes-mb 128 --population 1500 --wakes 1200 --seconds 6 --requests key,transaction --writers 50 --follow-ups 1 --no-scan
load versus --only tidewell --seconds 4 --cases update1,update256
load --up "--page-servers 1" sessions --apps tracker,market,accounts --sizes-mb 128 --days 1 --scan-share 0 --cases new --databases 12 --rate 2 --pause 0.3
```

Times are in ms. Runs are in order, with the median in bold. The last column places the new median against the old commit's range.

| | 7bae59b3 | 354b12d2 | new median |
| --- | --- | --- | --- |
| cold first read, p50 | 299; **292**; 284 | 286; 290; **289** | inside |
| its p99 | 493; **505**; 510 | 492; **495**; 507 | inside |
| cold first write, p50 | 344; **342**; 337 | **337**; 334; 340 | inside |
| its p99 | 524; **521**; 509 | 520; 522; **521** | inside |
| one-row commit, p50 | 0.769; **0.554**; 0.494 | 0.607; 0.562; **0.604** | inside |
| its p99 | 1.35; **0.932**; 0.780 | **1.06**; 0.956; 1.10 | inside |
| 256 clients, commits a second | 35,691; **39,367**; 44,807 | 38,742; 37,478; **37,795** | inside |
| a new user's cold first page, p50 | 345; 325; **337** | **333**; 333; 321 | inside |
| the slowest of 12 | 534; **493**; 352 | 599; **507**; 353 | inside |
| CPU for each wake of the storm | 15.4; **9.39**; 7.59 | 9.96; **9.17**; 7.55 | inside |
| the catalog's part | 0.715; **0.657**; 0.523 | 0.932; **0.884**; 0.755 | outside, +35% |

7bae59b3's first run was disturbed: its cores waited 12.7 s for the host, against at most 1.04 s in any other run. It counts in the medians and ranges.
The catalog's CPU was worse in every run of 354b12d2 than in any of 7bae59b3. In every other row the two ranges meet, so those differences are uncertain. No cause was isolated.

For 256 clients' rate (-4%) and the one-row commit (p50 +9%, p99 +14%), the ranges meet only because of the disturbed run. The gap in the rate narrowed because 7bae59b3 ran slower this time, at 39,367 against 47,812. 354b12d2's 37,795 is no higher than 3ef96c47's 39,265.

## Earlier measurements

Two commits with fewer of the fixes were each compared with 7bae59b3 in the same way, on separate occasions. The later one comes first.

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
