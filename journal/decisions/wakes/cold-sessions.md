# What the slowest cold sessions wait for

**Problem.** At 1 GiB a new user's slowest first page took 1,261 to 1,448 ms, later pages had a median of 147 to 192, and a session read 460 MB.

Each figure is one run of `sessions` with 24 sessions at 1.7 a second, so a first page's p99 is the slowest one. Times are p50/p99 in ms. "Loaded" is a load average of 25 to 130 on 32 cores.
The commit "Trace cold sessions, and try their remedies behind switches" has the trace of every read and statement, and the designs that lost.

## What the trace showed

| cause | evidence | remedy |
| --- | --- | --- |
| The copy of the rest shared a queue with warm-ups | a warm-up's last request left after 960 ms | A copy waits while 128 MiB are on their way to the tier |
| That copy was planned without the heat, which went with the hot pages when memory was short | its ranking equalled an import's | The heat stays |
| Freed memory counted as in use | 1,100 to 1,400 MiB of 1,920, which left warm-ups 100 to 300 and halved the window | A large unowned rest dwindles. They then had 460 to 820 |
| Each needed byte took four from speculation | a warm-up sent almost nothing for 500 ms | It takes two, and a run queues for 450 ms at most |
| Statements waited for one late run | up to 560 ms; on `s3`, first pages over 2 s | The statement asks for its own group too, and a stalled run is sent again |
| The disk takes 500 MB/s, so the copy came too late for later pages | it ended after 8 to 12 s | Keys are followed from one page to the next, in the pause |

**Wrong guess.** We first believed a large rest only just after the allocator had been told to give memory back. The rest was still 760 to 1,180 MiB then, and nothing changed.

## Each part by itself

Four clusters at a time shared a quiet machine and its one disk. The disk could take little of the copy, so these bytes are too low. Several other runs hit their time limit.

| a new user; seed 1 unless given | first page | later page | MB | an import's first page | verdict |
| --- | --- | --- | --- | --- | --- |
| everything | 606/971, 595/916 | 11/407, 11/585 | 247, 278 | 928/1,408, 864/1,461 | |
| the same, seed 3 | 560/667 | 8/514 | 204 | 826/1,130 | |
| no guesses for the next page | 542/920 | 140/538 | 232 | 851/1,380 | they stay |
| no guesses | 700/1,142 | 275/1,426 | 226 | 910/1,403 | they stay |
| no foreign keys, and no hot pages | 631/941 | 9/705 | 249 | 999/1,545 | they stay, for imports and returning users |
| no overtaking; seeds 1 and 3 | 624/993, 549/705 | 13/497, 8/609 | 320, 211 | 906/1,375, 844/1,118 | it stays, though the gain is near the noise |
| the old queue and headroom; seeds 1 and 3 | 586/929, 565/751 | 12/512, 8/546 | 337, 201 | 900/1,531, 912/1,243 | the new ones stay |
| warm-ups of 96 MiB | 645/825 | 11/522 | 217 | 905/1,494 | one run is too little to change the default |
| of 64 | 707/1,041 | 10/607 | 212 | 1,130/1,447 | |
| none | 1,383/1,793 | 10/605 | 134 | 1,787/2,337 | |
| cutting off a hedge's loser on a full link | 583/940 | 12/535 | 287 | 843/1,261 | not kept: each costs a connection, and TLS was not measured |

Hedging the warm-up's own requests lost too (loaded). Its losers filled the link, which stopped the statements' hedges.

## The result, loaded

Each pair ran side by side, with a tier of 2.3 GB. `forum` and `helpdesk`, and these seeds, were not used for tuning.

| before, and after | a new user's first page | later page | write | MB | an import's first page |
| --- | --- | --- | --- | --- | --- |
| `forum` and `helpdesk`, seed 7 | 538/1,806, 522/696 | 193/689, 8/656 | 261/636, 200/479 | 375, 276 | 656/2,357, 610/770 |
| `s3`, seed 6 | 327/2,116, 318/524 | 84/225, 5/238 | 78/235, 79/391 | 418, 296 | 409/681, 406/672 |

Alone, with visitors and seed 5, a new user had 639/1,111, later pages 6/532, visitors 24/427, writes 12/93 and 320 MB. An import had 872/1,522 and 481 MB.
The real better-auth, with 16 sessions a case, had 677/1,054 after an import and 421/584 for a new user, with 169 and 139 MB.

## What stays missed

- **An import's first page.** `market` and `tracker` need two rounds after the warm-up, which [take 1,039 ms at p99](following-keys.md#the-roofline) on an idle link. Seed 1 also has six wakes in half a second, whose 1.3 GB take the link 1.3 s. No design above reached 1,000.
- **200 MB.** A warm-up is 134 MB, and visitors and writes need the copy.
- **A one-row wake's CPU.** The page server took 6.9, 5.4 and 6.1 ms, beside 3674eee's 6.2, 5.0 and 5.5, with level waits, requests and bytes. Nothing new was tried.

## Neighbours of a team's cold queries

The window that [may stretch to twice its size](wake-rate.md) also stretched for prefetches. It now does so only while most waiting reads are wakes'. Beside 200 cold queries, loaded:

| | the slowest of about 60 neighbours' wakes | requests for each query |
| --- | --- | --- |
| 3674eee | 738, 551, 617 | 175 to 178 |
| with the stretch | 1,073, 949, 992, 695 | 234 to 263 |
| without | 811, 689, 1,112 | 177 to 181 |

The requests are back to 3674eee's. These runs don't show that the waits are.
