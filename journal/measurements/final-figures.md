# The figures of 834c3bd

One idle 32-core AMD EPYC virtual machine ran one cluster at a time. All three commits were built with `--release`, `CARGO_PROFILE_RELEASE_LTO=false` and `CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16`, and driven by 834c3bd's generator.
Every run is here, in order, and none had a failure. Times are p50/p99/longest in ms.

```sh
load() { tidewell-load --tidewell BINARY --seed SEED "$@"; }
load storm --streamed --sizes-mb 1024 --population 9000 --wakes 7500 --seconds 15 --writers 1000 --follow-ups 20 --no-scan
load versus --seconds 2 --cases update1,update256,order16
load writers --databases 1000 --clients 1000 --seconds 3 --warm-up 1
```

| `storm`, seed | by key | by index | transaction | writers | warm wake | CPU; the page servers' | requests, MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3674eee, 11 | 297/506/584 | 334/529/657 | 342/531/583 | 1.85/7.47/14.0 | 3.75/4.28 | 7.84; 4.64 | 8.33, 2.21 |
| e808f55, 11 | 374/748/938 | 474/965/1,210 | 671/1,167/1,405 | 1.95/5.62/46.9 | 4.44/6.29 | 10.6; 4.52 | 8.45, 1.16 |
| 834c3bd, 11 | 297/504/572 | 334/520/666 | 346/534/595 | 2.45/17.6/38.4 | 5.27/6.82 | 7.57; 4.39 | 8.33, 2.21 |
| 3674eee, 12 | 293/497/551 | 332/523/652 | 341/520/610 | 1.93/4.46/8.73 | 4.49/5.34 | 6.56; 3.37 | 8.33, 2.23 |
| 834c3bd, 12 | 294/506/582 | 334/524/718 | 338/522/579 | 2.28/6.29/32.9 | 4.93/7.13 | 7.80; 4.42 | 8.33, 2.23 |
| 3674eee, 13 | 290/505/561 | 333/521/630 | 338/525/657 | 1.68/3.96/9.27 | 4.06/5.11 | 5.63; 3.05 | 8.35, 2.24 |
| 834c3bd, 13 | 293/500/575 | 333/535/655 | 341/517/571 | 2.14/6.43/14.9 | 3.85/5.33 | 7.04; 4.03 | 8.34, 2.24 |

The writers' median is slower than 3674eee's in every run, and a wake's CPU in two pairs of three. The cause wasn't isolated.
The cores waited for the host 2 to 3 s in each of the older commits' rounds, and 16, 135 and 17 s in 834c3bd's. The last two of those also held the sessions below.

| `versus`; PostgreSQL in brackets | one client | 256 clients' updates a second | 16 clients' orders |
| --- | --- | --- | --- |
| 3674eee | 0.528/0.854 (0.934/1.35) | 31,572 (28,836) | 7,608 (7,683) |
| e808f55 | 0.847/1.53 (0.804/1.15) | 15,748 (28,090) | 6,190 (7,258) |
| 834c3bd | 0.603/1.12 (1.19/1.95) | 40,298 (24,120) | 11,042 (6,874) |
| 3674eee | 0.702/1.22 (1.13/1.91) | 31,557 (27,192) | 7,897 (7,029) |
| 834c3bd | 0.583/1.17 (1.08/1.80) | 36,365 (24,521) | 10,772 (6,379) |
| 3674eee | 0.609/1.02 (1.18/1.70) | 27,596 (25,801) | 7,439 (7,193) |
| 834c3bd | 0.591/1.08 (0.994/1.41) | 43,042 (29,648) | 12,925 (7,119) |

The rest ran once, on 834c3bd alone, with seed 13. The sessions had the flags of `cold-goals`' `cold` and `resident`.

| 1 GiB | first page | later page | later visitor | write | requests, MB |
| --- | --- | --- | --- | --- | --- |
| after an import | 827/1,179 | 22.8/611 | 53.2/639 | 24.0/253 | 302, 458 |
| a new user | 626/831 | 9.79/708 | 37.1/341 | 16.8/141 | 206, 306 |
| resident | 67.0/98.4 | 15.3/48.6 | | 12.6/26.4 | 3.71, 0 |

`writers` gave 90,547 commits a second: 6,095 for each core-second, or 5,373 with the final suspend. That is well under [d8b5796's 10,080](earlier-figures.md#commits) on another machine, where the baseline's 256 clients were also twice as fast as here. No older commit ran beside it.

Not taken: 3674eee's sessions, the baseline's second and third runs, the `s3` profile, 8 GiB, the week, `sync` and `hot`.
