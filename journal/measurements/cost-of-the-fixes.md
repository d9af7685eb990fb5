# What the fixes cost

Each bug's file says what its own fix costs. Most of those costs were read from the code, and not measured. This is their sum on the main paths.

73f3dc6 and 1805833 ran in turn, three times each, on an idle 32-core AMD EPYC machine. The figures are medians, with their ranges.

```sh
load="tidewell-load --tidewell target/release/tidewell"
$load --dir A storm --streamed --sizes-mb 32 --population 1500 --wakes 600 --seconds 6 --writers 50
$load --dir B sessions --sizes-mb 32 --databases 30 --cases returning --days 1 --scan-share 0
$load versus --only tidewell --seconds 2 --cases update1,update256
```

| | 73f3dc6 | 1805833 |
| --- | --- | --- |
| a cold wake by key, p50 in ms | 301 (292 to 302) | 289 (283 to 292) |
| the same, p99 | 507 (456 to 515) | 506 (480 to 528) |
| a returning user's first page, p50 in ms | 276 (240 to 286) | 274 (253 to 282) |
| one client's commit, p50 in ms | 0.52 (0.48 to 0.57) | 0.58 (0.51 to 0.58) |
| 256 clients, commits a second | 37,500 (37,500 to 37,800) | 28,800 (28,000 to 32,000) |

Wakes and first pages cost what they did, on databases of 32 MiB. Larger ones weren't compared.

**One busy database commits about a quarter less.** Which fixes cost that is unknown, and nothing was tuned. An earlier comparison, of 33f5194 on
another machine of that kind, gave 31,900 (28,300 to 32,200) against 29,900 (27,400 to 33,100), so the base itself varies by a sixth between machines.

21706f6, which has later fixes, was compared with 73f3dc6 in the same way. Its times of cold wakes and first pages weren't kept.

| | 73f3dc6 | 21706f6 |
| --- | --- | --- |
| one client's commit, p50 in ms | 0.49 (0.45 to 0.54) | 0.56 (0.50 to 0.58) |
| 256 clients, commits a second | 39,200 (29,900 to 41,600) | 28,700 (28,400 to 36,200) |

## All of the fixes

dfb80bb was compared with 73f3dc6 in the same way. One later fix adds a read of the catalog to each upload, and wasn't timed.

| | 73f3dc6 | dfb80bb |
| --- | --- | --- |
| a cold wake by key, p50 in ms | 293 (291 to 293) | 293 (290 to 297) |
| the same, p99 | 492 (479 to 502) | 515 (481 to 517) |
| a returning user's first page, p50 in ms | 284 (276 to 288) | 273 (267 to 306) |
| one client's commit, p50 in ms | 0.54 (0.47 to 0.61) | 0.55 (0.52 to 3.17) |
| 256 clients, commits a second | 33,800 (29,800 to 39,200) | 28,000 (26,400 to 34,700) |

The machine's host was shared. In the run that gave 3.17 ms its cores waited 51 s for the host's, against 6 and 28 s in that commit's other two. With 256 clients the ranges overlap, but all four comparisons point the same way.

## Fences, stamps, notes and one state machine for streams

3674eee and 6099d7a ran in turn, four times each after a warm-up, on a 32-core AMD EPYC machine that ran nothing else. The storm is the one above, and `versus` ran for 3 s.

| | 3674eee | 6099d7a |
| --- | --- | --- |
| a cold wake by key, p50 in ms | 286 (275 to 292) | 286 (279 to 311) |
| the same, p99 | 497 (469 to 519) | 493 (460 to 540) |
| other writers' commits meanwhile, p99 in ms | 2.3 (2.0 to 2.8) | 2.3 (2.3 to 2.4) |
| one client's commit, p50 in ms | 0.51 (0.47 to 0.66) | 0.55 (0.51 to 0.65) |
| 256 clients, commits a second | 34,000 (29,000 to 37,300) | 31,100 (27,700 to 33,700) |

Wakes cost what they did. Both medians of commits are about 8% worse, but inside the older commit's range, so four runs can't tell that from the machine's noise. Counting instructions would.
