# On a full link, a cold prefetch reads slots first

**Problem.** At 8 GiB with 200 MB/s, a fully cold new user's first page was no better than in 0.3.0, and a first answer missed its 900 ms. Times are p50 / p99 in ms.
These are from a quiet machine, with five cores for each cluster, and `tracker` and `market` at 1.7 sessions a second. Each has 48 sessions of new users, or 24 after an import.

| | 0.3.0 | b24ee4d9 |
| --- | --- | --- |
| a new user's first answer | 914 / 1,660 | 567 / 915 |
| first page, and MB | 4,016 / 9,069, 197 | 4,833 / 9,503, 161 |
| the same after an import | 9,372 / 13,304, 235 | 5,038 / 6,447, 146 |
| a new user's with 1 GB/s | 1,418 / 1,993, 487 | 1,272 / 1,821, 377 |

## Where the time went

| a new user's first page | typical | slowest |
| --- | --- | --- |
| the limit: five or six wide rounds of the store, with no bytes | about 1,400 | about 1,700 |
| with 1 GB/s, where reads hardly queue | 1,272 | 1,821 |
| with 200 MB/s | 4,833 | 9,503 |
| so the wait for the link is | 74% | 81% |

The storm asks for 274 MB/s on average and twice that at its peak. [Lanes](lanes.md) only choose who waits. Disks play no part, and a session's CPU is about a second, spread over all roles and its five seconds.

## The design

A prefetch that would queue for long fetches its block's slots instead. It then fetches the page that it wants, beside the sheets of the directory that check those slots. The result is the map that an [outline](single-leaves.md) would have, so the group's leaves are then read singly.
A level of a first page takes three rounds in place of one, and about 10 KB for each group in place of 600. So demand gives way until the queue is short.

[Lanes](lanes.md#the-result) and [joins](joins.md#not-built-part-of-a-group) both passed this over for its rounds. **That was a wrong guess:** on a full link, the queue was already longer than two rounds.

### Invariants

1. Fetched slots are used only once they have passed an outline's checks. Any failure reads the block whole.
2. A read that a statement is blocked on never waits for a map. It uses one that has landed, and otherwise fetches its group.
3. Scans, fills, checkpoints and reads past the tier take whole groups, as before.
4. A commit may rest on a leaf of a block that is garbled elsewhere. The slots and the leaf came from the store itself, so the salvage of that block accepts both again.

| event | what it does |
| --- | --- |
| a restore | Nothing: a map is of one immutable block |
| a fail-over | Maps are only in memory, and go with the process |
| an erasure or an eviction | Maps go with the database's cache, and one that is on its way is disowned like any transfer |
| a token | Nothing |
| a budget | Maps count in the cache, and their reads go through the scheduler. A store that limits requests turns this off |

## What was tried

One run of 24 new users each, on four cores of a machine at a load of 30 to 50, with no earlier days beyond two. Each p99 is the slowest.

| a prefetch goes by slots | 200 MB/s: first answer | first page | later page | MB, requests | 1 GB/s: first page | first answer |
| --- | --- | --- | --- | --- | --- | --- |
| never | see above | | | | 1,356 / 1,870 | 478 / 752 |
| when a round's bytes are waiting, and blocked reads join it | 593 / 896 | 3,107 / 4,456 | 207 / 4,530 | 130, 1,297 | | |
| whenever it would wait at all, likewise | 601 / 863 | 3,047 / 3,777 | 32 / 2,076 | 117, 1,578 | | |
| the same, and blocked reads don't join | 627 / 929 | 3,021 / 3,973 | 18 / 1,829 | 115, 1,708 | | |
| the same, and blocked reads keep their hedges | 528 / 827 | 2,767 / 3,815 | 25 / 2,167 | 122, 1,604 | 1,435 / 1,949 | 475 / 633 |
| when a round's bytes are waiting, likewise | | | | | 1,156 / 1,539 | 374 / 589 |

In the fifth row at 200 MB/s, only the hot set's first part was urgent. Going by slots at once is best on a full link, and worse than never on a free one. So the threshold is half a round.

A trace of every read showed two more faults.

- **The head went unhedged.** A blocked read lost its hedge while its own database had a prefetch waiting, and a hot set's pages are such a prefetch from the wake's first moment. Two of the three slowest first answers had all three rounds unhedged. That rule is deleted: blocked reads now take 11 MB a session, so their copies cost little.
- **Sheets queued behind groups.** They have 30 to 60 KB, and waited up to 380 ms and went unhedged. The small lane now takes reads of up to 64 KiB.

## Result

One run of 059da2dd, on four cores of a machine at a load of over 100, beside the quiet figures of the first table.

| fully cold, 200 MB/s | sessions | first answer | first page | later page | write | MB, requests |
| --- | --- | --- | --- | --- | --- | --- |
| a new user | 48 | 579 / 828 | 2,892 / 3,758 | 30 / 1,460 | 653 / 1,177 | 120, 1,593 |
| after an import | 24 | 613 / 984 | 3,807 / 5,120 | 282 / 2,292 | 582 / 894 | 122, 1,665 |

**The price** is four to six times the requests on a full link. With 1 GB/s, the page server took about 770 ms of CPU for a session with and without it. The threshold of half a round was not run at 1 GB/s, where its two neighbours were.

**What stands in the way.** Five or six levels of three wide rounds take 3,800 to 4,600 ms, so the aim of 3,000 needs two rounds for a level. That takes an outline stored in each pack, which is a change of format.
A first answer is three rounds in series, or 395 / 658 ms with no bytes, so its aim of 550 is below the limit. Its bodies still queue on the wire, for 23 / 165 ms each, since warm-ups and whole groups keep the link busy. After an import that **missed** the 900 in this run.

## The predictors that footholds were to replace

A fully cold wake still happens after an eviction or a lost disk, and there each of them pays. So all stay.

| part | measured | verdict |
| --- | --- | --- |
| hot pages | A fully cold returning user's first page took 514 / 3,027 where a new one's took 3,047 / 3,777, in one run. With only their first MiB it took 544 / 2,439. An idle returning user of better-auth took 130 / 160, and a new one 1,040 / 1,337 | Kept. No build without them was run: the new user, who knows 30% of the pages where the other knows 82%, stands for that |
| habits, which start warm-ups | With `--warm-mb=0` and 1 GB/s, a new user's first page took 1,853 / 2,390, against 1,156 / 1,539 to 1,435 / 1,949 | Kept. To warm up without a habit would give every wake of one row up to 128 MB |
| the head's parts | Not measured again. On a full link they cut [a head of 2.4 MB](head-and-group-sizes.md#the-head) to under 420 KB | Kept. Stored heads have them, so their reader must stay anyway |

## The second reading

A tester found no way to a wrong page: a map is of one immutable block, its slots must agree with the directory, and each page with its own checksum. [A run with flipped bits on a full link](../../measurements/seals-and-slots-tested.md) agreed.
