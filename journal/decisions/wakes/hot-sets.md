# Hot sets: a first page in one to three rounds

## The problem

On a34308e an application's first page took 17 rounds of the store, and a returning user's took as long as a new one's. [The manual](../../../docs/hot-sets.md) says what was built. This is why.

Page traces of three 1 GB applications, which are stored in 280 to 370 MB, showed what a first page needs. It reads about 200 pages, in 50 to 90 groups. A returning user has read 85% of those before, and a new user's are half new.
But a new user's lie in the same dozen trees: the whole of some small tables and indexes, and the newest tenth to half of the large tables. Those come to 80 to 110 MB.

## The design

| choice | instead of | why |
| --- | --- | --- |
| Groups are read in place, from ranges that the row names | a stored copy of the best 64 MB | Both come beside the head. The copy would be uploaded again whenever the ranking or its groups changed. The ranges cost about 150 bytes |
| A checkpoint writes its groups tree by tree | the order of the file | In the file's order the best 144 MB were hundreds of ranges, of which the row held half the bytes. An import's are now 3 to 7, and 15 to 30 after two weeks of writes |
| A copy of a page names its group's top block | a note of the pages changed since | Blocks never change, so there is nothing to keep true across checkpoints, restores, branches and copies |
| The compute reports each statement's pages | learning from what the page server is asked for | Those requests include the scout's guesses, and don't show where a scan or a statement ends |
| Fetched ranges wait outside the cache, unchecked | the cache | About a seventh is ever read |
| The row's reference is a new case of the signposts' field | a new version of rows, commands and backups | Old bytes decode as they are |

Signposts stay, since a wake that reads one row gets no warm-up. The wake set's lessons went: one light wake in eight now teaches the hot set.

## What each part gains

![The first page's median against bytes and against dollars, on both stores](../../measurements/hot-sets.svg)

These are single runs of 48 sessions a case, so a p99 is the slowest session. They were release builds of "Try the warm-up's sizes and manners", on a quiet 32-core AMD EPYC machine, four at a time with eight cores each, the store and the generator included.
Page servers had 1,408 MiB, and sessions came two a second for each, with peaks of four. MB are the store's count, with the losing copies of hedged reads. Dollars are [the assumed prices](../../../docs/cost.md) of requests, and 1 ms of CPU for each MB.

| fetched ahead; p50 / p99 ms | import | returning | new | returning: requests, MB, CPU ms | S3-like p50: import, returning, new |
| --- | --- | --- | --- | --- | --- |
| nothing | 2,863 / 3,539 | 3,027 / 3,815 | 3,123 / 3,934 | 328, 118, 295 | 998, 1,150, 1,130 |
| the best 1 MiB of pages | 2,867 / 3,580 | 1,199 / 2,427 | 2,898 / 3,576 | 399, 135, 291 | |
| the pages, 4 MB | 2,863 / 3,645 | 556 / 2,302 | 2,718 / 3,666 | 186, 69, 202 | 1,008, 220, 1,015 |
| 168 MiB of groups alone | 752 / 1,757 | 604 / 1,687 | 660 / 2,060 | 234, 261, 342 | 330, 287, 283 |
| pages and 64 MiB | 1,205 / 1,740 | 334 / 1,210 | 880 / 1,584 | 159, 130, 216 | 515, 152, 343 |
| **pages and 128 MiB** | 866 / 1,477 | 331 / 834 | 693 / 1,773 | 151, 185, 244 | 401, 161, 304 |
| pages and 168 MiB | 712 / 1,766 | 355 / 1,625 | 1,462 / 2,347 | 224, 246, 308 | 351, 189, 271 |
| the same again | 919 / 2,185 | 383 / 2,039 | 591 / 1,754 | 236, 248, 312 | |
| the same, with the groups after the head | 1,095 / 2,120 | 458 / 1,492 | 816 / 2,161 | 215, 242, 291 | 382, 215, 341 |
| the same, hedged | 805 / 1,738 | 319 / 1,905 | 496 / 1,536 | 266, 243, 339 | 346, 180, 347 |
| the same, in requests of 2 MiB and not 4 | 761 / 1,748 | 358 / 1,604 | 983 / 2,974 | 240, 236, 297 | 331, 181, 315 |
| the whole database | 1,314 / 2,081 | 432 / 1,592 | 1,636 / 2,664 | 213, 368, 359 | 802, 280, 868 |

Rows without pages had no visits either, but still uploaded their lessons. Up to 128 MiB a warm-up costs no more dollars than fetching nothing, because it replaces small hedged requests with a few large ones.
Beyond that the medians barely move and the tails grow, so 128 is the default. Hedging the groups, and other sizes of request, changed nothing beyond the noise. They stay unhedged, in 4 MiB.

## Wrong guesses

- **That bandwidth was the limit.** It was memory. A model of rounds on the traces had 176 MB leave a new user 0.13 further rounds, and 130 MB leave 1.3, so the default was 168 MiB at first. But a server of 1,408 MiB had 200 to 400 MB for warm-ups,
  which is under a second's worth at the peak. Groups went before their first page read them, and later pages were no faster than with nothing. Three changes followed: the smaller default, keeping a wake's first second last, and a budget of 3 GiB.
  On a busy machine that budget alone took the p99s from 1,842, 1,318 and 1,943 ms to 1,360, 942 and 957, and later pages' median from 425–696 to 228–415.
  The default then went back to 1,920 MiB. One team's cold queries fill whatever budget there is, to 2.8 GiB of the 3, and a page server should stay under 2 GiB unless its operator gives it more.
- **That a database which keeps missing should always get more.** When misses came of a shortage, each further helping pushed out others' groups, and a session read up to 370 MB. Helpings now need ample room.
- **That a range is worth its own bytes.** A pack of small differences ranked last and was cut off, and every group under it then cost a round for 100 bytes. A block now ranks by its group's size, and small packs are gathered at a suspend.
- **That every session says what the next wake will be.** A loader's 200 commits made every copy of its database warm up for one row. A wake that only writes now gives no habit, and a copy or a branch inherits none.
- **That every wait counts alike.** In the model, counting a statement twice if it needs several groups, and later pages and writes for less, took a new user from 1.06 further rounds to 0.46 at 150 MB.

## The result, on a busy machine

These are single runs of the defaults as they ended, with the optimized test build, on 32 cores that had other work. A server whose tasks run late speculates less, so they understate it, and the load average is given for that reason.

| first page, p50 / p99 ms | load | import | returning | new | requests, MB, CPU ms for a session |
| --- | --- | --- | --- | --- | --- |
| 1 GB, with a fourth application that was kept aside; 80 a case | 44 to 82 | 828 / 1,541 | 513 / 1,066 | 1,832 / 3,858 | 120–181, 170–204, 352–439 |
| that fourth application alone | 44 to 82 | 710 / 887 | 595 / 852 | 2,433 / 3,858 | |
| 9 and 80 MB; 60 | 81 | 347 / 863 | 353 / 656 | 352 / 612 | 8–17, 16–18, 161–173 |
| 3 GB; 45 | 80 to 293 | 1,715 / 2,650 | 1,114 / 2,707 | 2,503 / 4,202 | 141–295, 184–258, 383–515 |
| 12 GB, one application; 24 | 102 to 260 | | 1,747 / 3,361 | 1,602 / 1,943 | 161–222, 163–175, 432–450 |
| ten a second on a link of 200 MB/s; 48 | 65 to 84 | 4,846 / 5,911 | 803 / 3,463 | 5,288 / 6,443 | 111–185, 59–93, 277–441 |
| the same on a34308e | 65 to 102 | 4,657 / 5,370 | 4,538 / 5,820 | 5,534 / 6,423 | 251–285, 60–63, 336–431 |

The first row's new users ran beside another cluster's start. A session uploads 1 to 5 MB in two or three PUTs, where a34308e uploads 0.5 MB in one. Wakes that read one row took 6.7 requests and 1.9 MB. 50 GB was not run.
At 12 GB with every request taking 500 ms, which a busy machine disturbs less, the median of ten first pages was 1.5 rounds for a returning user and 7.5 for a new one.

## What is left

- Later pages read almost anywhere in the database, so they still wait for one or two rounds.
- A server whose tasks run late stops speculating, and then pays more CPU for small hedged reads than the warm-up would have cost. Each needed byte also takes four from speculation, so one session's misses delay the next one's warm-up.
- Warm-ups could spill to the disk cache rather than take memory.
- A database that grew through SQL has its best groups in many packs. The row names eight, and up to 160 ranges are fetched after the head. Rewriting those groups into one pack was not built, and such a database was not timed.
- Visits are tested on a cluster, but their gain was not timed apart: the benchmark's few earlier sessions all fit in the pages.
