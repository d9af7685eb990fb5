# What the fixes of 0.3.0 cost

These figures are for bafb9d0f. They do not cover the later fixes, up to 3ef96c47.

256 clients on one database commit more slowly, and a wake takes more of the catalog's CPU. The median waits of cold reads, cold writes, single commits and first pages stay within the old range.

Release builds of 7bae59b3 (0.2.0) and bafb9d0f (0.3.0) ran in turn, three times each with no warm-up run, on one otherwise idle 32-core AMD EPYC virtual machine. The generator's source is the same in both. Every answer was checked, and none failed.
These are short forms, with cold databases of 128 MiB, so they don't compare with the figures for 1 GiB.

```sh
cargo build --release -p tidewell -p tidewell-load
load() { target/release/tidewell-load --tidewell target/release/tidewell --seed 11 "$@"; }
load storm --streamed --sizes-mb 128 --population 1500 --wakes 1200 --seconds 6 --requests key,transaction --writers 50 --follow-ups 1 --no-scan
load versus --only tidewell --seconds 4 --cases update1,update256
load --up "--page-servers 1" sessions --apps tracker,market,accounts --sizes-mb 128 --days 1 --scan-share 0 --cases new --databases 12 --rate 2 --pause 0.3
```

Times are in ms. Runs are in order, with the median in bold. The last column places the new median against the old commit's range.

| | 7bae59b3 | bafb9d0f | new median |
| --- | --- | --- | --- |
| cold first read, p50 | **291**; 295; 289 | 294; 286; **289** | inside |
| its p99 | 491; **490**; 484 | 495; 506; **501** | outside, +2% |
| cold first write, p50 | 345; **336**; 332 | 333; **336**; 341 | inside |
| its p99 | 524; 514; **516** | 510; **530**; 547 | outside, +3% |
| one-row commit, p50 | **0.539**; 0.588; 0.509 | **0.568**; 0.535; 0.665 | inside |
| its p99 | **0.825**; 1.05; 0.803 | **0.930**; 0.867; 2.72 | inside |
| 256 clients, commits a second | **48,396**; 47,990; 49,270 | **40,441**; 46,766; 27,332 | outside, -16% |
| their p50 | 5.31; **5.20**; 5.08 | **6.23**; 5.29; 8.19 | outside, +20% |
| their p99 | 8.78; 9.62; **9.34** | **10.7**; 9.89; 21.6 | outside, +15% |
| their commits for each core-second | **10,511**; 10,268; 10,532 | **9,003**; 10,162; 6,867 | outside, -14% |
| a new user's cold first page, p50 | 333; **330**; 326 | **331**; 306; 338 | inside |
| the slowest of 12 | 388; **415**; 485 | **470**; 549; 365 | inside |
| store requests for each such user | **25.2**; 25.1; 25.2 | 28.2; **27.5**; 27.2 | outside, +9% |
| CPU for each wake of the storm | 11.2; 7.96; **8.24** | 7.77; **8.58**; 11.3 | inside |
| the catalog's part | 0.538; **0.582**; 0.597 | 0.761; **0.881**; 1.09 | outside, +51% |
| the computes' part | **2.23**; 2.17; 2.26 | 2.07; **2.29**; 3.18 | outside, +3% |
| store requests for each wake | 8.38; **8.37**; 8.37 | **8.39**; 8.38; 8.39 | outside, +0.2% |
| commits beside the storm, p50 | 1.55; **1.58**; 1.66 | 1.56; **1.66**; 3.37 | inside |
| their p99 | 8.05; 2.66; **3.88** | 2.89; **3.15**; 11.4 | inside |

**bafb9d0f's third run was disturbed.** Its cores waited 42 s for the host, against under 0.5 s in every other run. It counts in the medians.
The other two runs of 256 clients were 16% and 3% under the old median, and both below the old range. So a loss is likely, but its size is uncertain.
The cold read's p99, the catalog's CPU and a new user's store requests were also above the old range in both of those runs. The cold write's p99 was in only one. No cause was isolated.
