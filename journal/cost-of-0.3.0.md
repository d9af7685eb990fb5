# What the fixes of 0.3.0 cost

At 3ef96c47, 256 clients on one database make 18% fewer commits a second than at 7bae59b3, and a wake takes 53% more of the catalog's CPU. The median waits of cold reads, cold writes, single commits and first pages stay within the old range.

Release builds of 7bae59b3 (0.2.0) and 3ef96c47 (0.3.0) ran in turn, three times each with no warm-up run, on one otherwise idle 32-core AMD EPYC virtual machine. Commits after 3ef96c47 were not measured. The generator's source is the same in both. Every answer was checked, and none failed.
These are short forms, with cold databases of 128 MiB, so they don't compare with the figures for 1 GiB.

```sh
cargo build --release -p tidewell -p tidewell-load
load() { target/release/tidewell-load --tidewell target/release/tidewell --seed 11 "$@"; }
load storm --streamed --sizes-mb 128 --population 1500 --wakes 1200 --seconds 6 --requests key,transaction --writers 50 --follow-ups 1 --no-scan
load versus --only tidewell --seconds 4 --cases update1,update256
load --up "--page-servers 1" sessions --apps tracker,market,accounts --sizes-mb 128 --days 1 --scan-share 0 --cases new --databases 12 --rate 2 --pause 0.3
```

Times are in ms. Runs are in order, with the median in bold. The last column places the new median against the old commit's range.

| | 7bae59b3 | 3ef96c47 | new median |
| --- | --- | --- | --- |
| cold first read, p50 | 299; 283; **291** | **288**; 288; 284 | inside |
| its p99 | 487; 496; **495** | **497**; 508; 492 | outside, +0.4% |
| cold first write, p50 | 351; 335; **337** | 333; 346; **344** | inside |
| its p99 | 522; **523**; 532 | 534; 512; **514** | outside, -2% |
| one-row commit, p50 | 0.523; 0.589; **0.528** | **0.577**; 0.624; 0.517 | inside |
| its p99 | 0.800; 1.00; **0.879** | **1.03**; 1.07; 0.848 | outside, +17% |
| 256 clients, commits a second | 48,004; 43,542; **47,812** | **39,265**; 38,863; 39,280 | outside, -18% |
| their p50 | 5.07; 5.72; **5.16** | 6.34; **6.39**; 6.40 | outside, +24% |
| their p99 | 9.33; 11.9; **9.34** | 12.3; **12.0**; 11.3 | outside, +28% |
| their commits for each core-second | 10,433; 9,483; **10,298** | **8,682**; 8,451; 8,910 | outside, -16% |
| a new user's cold first page, p50 | **319**; 336; 319 | 323; 337; **328** | inside |
| the slowest of 12 | 347; **455**; 477 | 569; 426; **520** | outside, +14% |
| store requests for each such user | 25.1; 25.6; **25.2** | 25.2; **25.4**; 25.6 | inside |
| CPU for each wake of the storm | 11.8; **8.62**; 7.68 | **8.53**; 8.67; 7.63 | inside |
| the catalog's part | 0.579; **0.572**; 0.556 | 0.878; **0.875**; 0.793 | outside, +53% |
| the computes' part | 2.37; **2.35**; 2.09 | **2.30**; 2.31; 2.03 | inside |
| store requests for each wake | **8.37**; 8.38; 8.37 | 8.38; **8.39**; 8.40 | outside, +0.2% |
| commits beside the storm, p50 | **1.66**; 1.77; 1.50 | **1.75**; 1.81; 1.53 | inside |
| their p99 | 6.05; **3.23**; 2.53 | **3.02**; 3.88; 2.98 | inside |

No run's cores waited more than 0.61 s for the host.
The rate, p50 and commits for each core-second of 256 clients, and the catalog's CPU, were worse in every run of 3ef96c47 than in any of 7bae59b3. In every other row the two ranges meet, so those differences are uncertain. No cause was isolated.

## The earlier measurement

bafb9d0f, with fewer of the fixes, was compared with 7bae59b3 in the same way.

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
