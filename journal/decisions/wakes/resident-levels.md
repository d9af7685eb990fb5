# Residents by levels, and what limits a cold session

All runs but [the last section's](#on-a-quiet-machine) were on 32 cores at a load average of 55 to 165, with the `optimized` profile. Each is a single run unless it says otherwise. Times are p50/p99 in ms.

## A week's first pages

**Problem.** `week --days 3` gave 77 to 79% of first pages within 300 ms, against a goal of 85. Three quarters of the disk held all used trees of 18 of the 60 databases.

**The model.** A temporary patch recorded every statement's groups, with their trees and bands, through one such week. A script learned heat from the first two days, filled the disk, and counted the third day's first pages
that missed no group. It leaves out the rest of the tier, memory and CPU. It gave 75% for the old design, with the same 18 databases. They are stored in 9.6 GB, and the disk has 2.7.

| who gets room | with 75% of the disk | with 85% | with 90% |
| --- | --- | --- | --- |
| whole used trees, by wakes for each byte | 75 | | 79 |
| each band by wakes times its heat | 74 | | 75 |
| hot sets first, then the bands that spare 80% of a database's waits, as one lot | 77 | 79 | 81 |
| the same for 90%, with heat that fades from the 8th statement to the 16th and spreads less | | 84 | |
| **the roofline:** the same, told where each first page ends | 88 | | 91 |

**Wrong guess.** Room by bands alone gains nothing. It lowers the mean of misses, but a page is quick only if it misses almost none, so a database's first-page groups must be admitted together.
And the old heat counted sixteen statements in full, which is two or three pages, so its best bands were nearly everything.

**Chosen:** the fourth row, as four levels, with 90% of the disk while nobody warms. The tier protects ranges, and cuts an entry down to its protected sectors without moving them, since a sector's mark doesn't depend on where its entry starts.
A resident with its first pages gets no warm-up, which would fetch just what the ranking has turned down.

| measured, third day | load at the end | first page | within 300 ms, by wake and by database | requests, MB | write |
| --- | --- | --- | --- | --- | --- |
| whole trees | not noted; 77 at the start | 108/1,263 | 77.0%, 41% | 36, 48 | 20/766 |
| levels | 55 | 93/919 | 81.8%, 55% | 30, 26 | 98/792 |
| levels, with the new guess below | 165 | 214/2,092 | 59.6%, 37% | 46, 39 | 159/1,093 |
| the same again | 91 | 117/1,554 | 79.7%, 51% | 41, 36 | 100/849 |

The goal is not yet shown. The load matters: with a store of 1 ms and days of 20 s, this machine still had 7% of first pages over 300 ms.
Writes got slower. Their pages are now less often on disk, and these sessions have no pauses, so a write can also wait for [the wake's listing](disk-tier.md#the-tier-hid-a-pack-that-the-store-has-lost). The two were not measured apart.
A pause would tell a server where a real first page ends, and would win some of the way to the roofline. That was not built.

## The first page after an import

**Problem.** With random keys its p99 was 1.3 s at 1 GB. The same traces showed why: the guess that stands for heat took every index, and only the newest rows of each table. So a sign-in waited for its session's row, and then for its user's.

| statements of a first page that miss, in the model | `market` | `tracker` | `accounts` |
| --- | --- | --- | --- |
| the old guess, 128 MiB | 2.9 | 1.9 | 6.0 |
| **an index counts half, and old rows for more** | 2.9 | 1.9 | 2.3 |
| the old guess, 200 MB | 1.2 | 1.0 | 3.4 |
| the new one, 200 MB | 1.5 | 1.0 | 1.9 |
| heat from four sessions, 128 MiB | 0.0 | 0.9 | 2.2 |

The new guess is the best or nearly the best of 27 on those three applications. Measured side by side, with eight sessions of each application:

| | `accounts` | `helpdesk`, kept aside | `forum`, kept aside | MB |
| --- | --- | --- | --- | --- |
| the old guess | 1,125/1,305 | 693/991 | 613/834 | 284 |
| the new one | 763/1,420 | 665/1,229 | 647/829 | 380 |

The median falls where it was worst, and the slowest of eight doesn't. The bytes rose, probably because more of each large table now passes the least worth for the second step.
Warm-ups of twice and three times the size gave 1,152/1,562 and 1,102/1,458 against 1,115/1,796, and hedged ones 1,054/1,551. Those had 18 sessions at a load of 60 to 104, and show nothing either way.
Two rounds after the warm-up [take 1,039 ms at p99](following-keys.md#the-roofline). To leave one round the old guess needs over 260 MB, which is past the budget below. **The goal of 1,000 is still missed.**

## A cold session's bytes

The budget is 200 MB, and later pages and visitors should take 100 ms at the median. A database of 1 GB is stored in 350 to 390 MB, and those pages read nearly anywhere in it.
In the model, the rest of a session has 2 to 5 statements that miss the best 200 MB, and 0.2 to 3 that miss the best 330.

| the second step's limit; a new user and three visitors | later page | later visitor | write | MB |
| --- | --- | --- | --- | --- |
| no second step ([earlier](disk-tier.md#what-each-change-gains)) | 183/400 | 269/532 | 194/489 | 212 |
| 1.5 warm-ups | 159/530 | 182/795 | 75/291 | 265 |
| 2 | 105/522 | 80/318 | 67/197 | 316 |
| **4** (earlier) | 60/595 | 46/290 | 30/216 | 391 |

No setting meets both, and the waits were chosen. Only a database that isn't a resident pays this.

## A one-row wake's CPU

`perf` on the page server, during `storm --streamed --sizes-mb 32 --wakes 900 --seconds 6 --writers 50`, put 13% on the tier's writer, half of it in calls to write. The rest was flat, and receiving the store's bytes was its largest part.
So entries that lie together now share one write, as do their records. And a long body goes from the socket straight to its buffer, past hyper.

| samples, in one run each | all but the clearing of fresh memory | the tier's writer | `memmove` outside it |
| --- | --- | --- | --- |
| 3674eee | 12,614 | | 499 |
| before | 13,256 | 1,869 | 413 |
| with both changes, and 6% fewer hedges by chance | 10,471 | 896 | 250 |

Clearing fresh memory took from 6 to 34% of these runs, which hides all that in the totals. In three runs side by side, the page server took 5.3, 6.2 and 5.4 ms at 3674eee, 6.2, 6.6 and 6.0 before, and 6.0, 6.7 and 5.7 after.
So parity is not shown. Not keeping a one-row wake's groups would take away most of the writer's part, but its next wake would wait for the store again.

## The remaining predictors

With a store that takes one second, on an import of 130 MB with rows of 30 KB and a blob of 8 MB, and the tier on:

| predictor | request | seconds with | without |
| --- | --- | --- | --- |
| the bucket's guess | one long row, twice | 3.0, 3.0 | 4.0, 4.0 |
| sequels | the blob | 2.1 | 9.2 |

Both stay. So does fetching a head's parts, which [halved a wake at 50 GiB](head-and-group-sizes.md). That was not run again, since a fully cold head never meets the tier.

## On a quiet machine

These are release builds of 7cce06f and 3674eee on 32 idle AMD EPYC cores with one disk, both driven by the newer generator. No answer was wrong or missing.

```sh
GOALS=week PROFILES=flat SEEDS=1 taskset -c 0-7 crates/apps/load/cold-goals BINARY
```

Runs went four at a time, on eight cores each, except that 7cce06f's `cold` had the machine to itself. The rows marked "alone" ran later, on another such machine. On `s3`, 3674eee was given `--store-from` the newer binary.

| `week` | store, seed | first page | within 300 ms, by wake and by database | requests, MB | later page | write |
| --- | --- | --- | --- | --- | --- | --- |
| 3674eee, three days | flat, 1 | 311/1,672 | 48.4%, 19% | 87, 77 | 9/758 | 11/706 |
| 7cce06f, seven days | flat, 1 | 63/872 | 83.1%, 50% | 27, 24 | 14/500 | 124/819 |
| | flat, 2 | 62/839 | 83.8%, 46% | 27, 26 | 13/537 | 143/825 |
| the same, `flat-week` | flat, 1 | 239/1,599 | 58.3%, 48% | 84, 75 | 28/680 | 232/944 |
| 3674eee, three days | s3, 1 | 122/681 | 93.0%, 87% | 56, 88 | 9/221 | 8/219 |
| 7cce06f, seven days | s3, 1 | 57/338 | 98.0%, 95% | 16, 16 | 13/206 | 32/310 |

So the load was not what kept the week under 85%. **That goal is missed,** and the one of 40 MB is met. The median write is over ten times slower than 3674eee's.

Each `cold` run has 24 sessions a case, so a first page's p99 is the slowest one.

| `cold`, after an import | store, seed | first page | later page | later visitor | write | requests, MB |
| --- | --- | --- | --- | --- | --- | --- |
| 3674eee | flat, 1 | 1,105/1,669 | 476/1,846 | 1,366/2,501 | 377/739 | 464, 337 |
| the same, alone | flat, 1 | 1,165/1,930 | 686/2,460 | 1,870/3,725 | 401/939 | 526, 347 |
| | flat, 2 | 1,236/1,996 | 509/1,733 | 1,626/3,289 | 563/948 | 490, 341 |
| | flat, 3 | 1,080/1,942 | 583/2,092 | 1,390/3,457 | 419/837 | 502, 349 |
| 7cce06f | flat, 1 | 1,117/1,865 | 97/845 | 33/672 | 10/434 | 330, 490 |
| | flat, 2 | 835/1,860 | 21/693 | 31/470 | 9/24 | 297, 477 |
| | flat, 3 | 935/1,720 | 15/654 | 33/468 | 13/433 | 328, 497 |
| 3674eee | s3, 1 | 609/2,051 | 160/695 | 510/1,107 | 118/369 | 279, 248 |
| 7cce06f | s3, 1 | 477/2,738 | 26/440 | 35/257 | 13/107 | 230, 454 |

| `cold`, a new user | store, seed | first page | later page | later visitor | write | requests, MB |
| --- | --- | --- | --- | --- | --- | --- |
| 3674eee | flat, 1 | 690/1,160 | 531/1,796 | 1,711/3,774 | 524/1,198 | 469, 316 |
| the same, alone | flat, 1 | 1,697/3,023 | 636/1,847 | 2,437/3,543 | 498/1,183 | 629, 343 |
| | flat, 2 | 678/1,197 | 584/2,077 | 2,476/3,961 | 549/1,085 | 537, 319 |
| | flat, 3 | 689/1,004 | 676/1,777 | 2,327/4,192 | 439/1,423 | 581, 323 |
| 7cce06f | flat, 1 | 771/1,386 | 192/697 | 42/596 | 16/253 | 225, 469 |
| | flat, 2 | 710/1,261 | 163/658 | 31/396 | 12/287 | 238, 471 |
| | flat, 3 | 610/1,448 | 147/612 | 31/445 | 12/370 | 227, 462 |
| 3674eee | s3, 1 | 393/815 | 193/723 | 646/1,240 | 174/412 | 286, 232 |
| 7cce06f | s3, 1 | 383/2,169 | 64/239 | 33/243 | 14/130 | 191, 469 |

**Both first pages miss 1,000 ms,** and a new user's slowest is slower than in three of 3674eee's four runs on `flat`. Visitors and writes meet 100/800. A new user's later pages miss the median, and the bytes are over twice the budget.

| `resident` | store, seed | first page | later page | write | requests, MB |
| --- | --- | --- | --- | --- | --- |
| 3674eee | flat, 1 | 639/969 | 185/924 | 123/389 | 113, 176 |
| 7cce06f | flat, 1 | 66/94 | 11/51 | 9/23 | 3.9, 0 |
| | flat, 2 | 70/98 | 11/49 | 11/36 | 4.0, 0 |
| | flat, 3 | 62/98 | 12/56 | 8/25 | 4.5, 0 |
| 3674eee | s3, 1 | 393/2,038 | 63/926 | 37/234 | 84, 158 |
| 7cce06f | s3, 1 | 71/111 | 11/45 | 10/21 | 4.0, 0 |

The p99 meets 150 ms, and the median misses 60 by 2 to 11. The host withheld a mean of 1.1 cores during 7cce06f's weeks, and under 0.4 during the other runs.

At 8 GiB, 0b05299 ran alone, once each, on `flat`, with 12 sessions. Both first pages meet their goals. 3674eee was not run.

| | goal | first page | later page | write | requests, MB |
| --- | --- | --- | --- | --- | --- |
| `cold-8` | 1,200/2,000 | 1,051/1,384 | 299/686 | 210/637 | 376, 673 |
| `resident-8` | 150/300 | 82/109 | 13/59 | 12/18 | 4.8, 0 |
