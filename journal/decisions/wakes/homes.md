# Homes and residents: which databases a page server copies to its disk

## The problem

The disk tier keeps what wakes have fetched. A new user of a large database reads other groups, so most of that user's statements still wait for the store.
A wake also went back to the *last* page server, so one move for load or for a restart left the disk's contents behind for good.

## Choices

| question | chosen | not chosen |
| --- | --- | --- |
| where the home is recorded | a tagged field of the row, set by one command after the first session. Placement already has the row, so a wake has no added round trip | a hash of the id, which moves homes whenever the fleet changes, before any copy. Keeping the last page server fixed, which would change what stored commands mean |
| who ranks | each home, from the usage totals in the rows that it is sent. Those include wakes that went elsewhere, and repeated rows count once | the catalog's leader, which would need state for idle databases |
| who moves homes | page servers, by offers to neighbours. One message covers a new server, a full disk and a long drain | a planner in the leader |
| when a drain moves homes | after ten minutes, so that a rolling upgrade moves none | at once |
| when copying starts | after the second wake, so that a database's only wake after an eviction costs no more than before | at the first |
| what `warm` may displace | only other warmed databases, and what non-residents have left | counting it as many wakes, with which one team could displace every resident |
| what is saved | the counts alone. A start works out each resident's objects again, which also finds deletions and a lost tier | the lists of objects |

The right-hand column was reasoned about, and not built.

## Figures

All are from a 32-core machine with a load average of 13 to 130, so the times are too long, and mostly from one run each. Times are p50 / p99 in ms, and a p99 of so few samples is the slowest.

`sessions --cases resident --days 1 --scan-share 0 --pause 0.3 --writers 2 --seed 1`, with one page server:

| | first page | requests, MB a wake |
| --- | --- | --- |
| 1 GB (tracker, market and accounts, 24 samples), 3674eee | 809 / 1,181 | 114, 176 |
| with residents, two runs at a load of about 100 | 86 / 394 and 89 / 174 | 5.2, 1.2 and 2.8, 0 |
| the same at a load of 13 | 42 / 104 | 2.8, 0 |
| the same on the `s3` profile, at a load of about 40 | 59.3 / 109 | 2.71, 0.036 |
| 8 GB (tracker, 6 samples), with residents, at a load of about 100 | 153 / 204 | 3.5, 0 |
| the same at a load of 8 | 120 / 182 | 3.67, 0 |

The goal at 1 GB is 60 / 150, which the runs at a load of 100 missed. At 8 GB it is 150 / 300. Where no byte came from the store, what is left is CPU (230 ms for a whole session) and waiting for a core. I didn't find out which reads the first run sent to the store.
A start reads each resident's head, so heads are in memory in this case.

`week --days 3`, of which the third day counts (626 wakes of 60 databases, with a disk of 2.6 GB and `--cache-mb 512`):

| | first page | within 300 ms, by wake and by database | requests, MB a wake |
| --- | --- | --- | --- |
| 3674eee, with the computes' default cache, which favours it | 321 / 2,843 | 48%, 19% | 104, 82 |
| the tier and residents, with 64 MB on each compute | 120 / 1,833 | 77%, 43% | 33, 32 |
| and following keys, without visits and helpings | 103 / 999 | 79%, 46% | 25, 26 |
| the same with `--skew 0.5`, where the busiest tenth has 28% of the wakes | 115 / 1,573 | 55%, 47% | 86, 78 |

The copier fetched 0.6 to 0.7 GB in the first two days, and at most 0.2 GB in the third. Most of a resident of this size is on the disk from its own warm-ups before it is admitted. The tier was not measured without the copier here.

The goal of 85% is missed. Three quarters of the disk held 18 of the 60 databases, and the busiest tenth of this trace has only 51% of the wakes. Warm-ups were 21 of the first 25 GB read from the store.
[Residents by levels](resident-levels.md) came next.

## What went wrong

- A warmed database that had never woken was handed over without a copy, because the offer carried only its wakes. A scene with a failing store showed it.
- The time of the last look also timed the retry after a failure, so repeated offers put the retry off for ever. I first blamed the store's client, which counts as strained until some reads succeed. The copier now waits at most 2 s for that too.
- A deletion was told only to the home and the last page server, and another kept the bytes.
- `warm` answered at once for a database without a head, and did nothing for it.

## `warm` reported false damage

Seed 771100835 of the simulator, at cc729ec, got `DAMAGED` from `warm` on a slow store with a grace of 100 ms. Every other promise held.
A later head had probably replaced the missing object. Reads confirm a missing object against the catalog's present head before they call it damage, and now `warm` and the copier do too.
