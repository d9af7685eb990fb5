# Footholds: a small part of every database stays on a page server's disk

## The problem

At 8 GiB, with 200 MB/s for each page server, a new user's first page of an idle database took seconds. Such a database was fully cold unless it was a [resident](homes.md), so the server guessed at what the session would need, and the guesses filled the link.
One round of the store has a p99 of about 280 ms, and a cold first page needs over ten in series. No layout makes that one second. Some of each database has to be nearer than the store.

## The design

A database's *holdings* are one ordered list: its head, its directory and its packs' outlines (together its *core*), its hot pages, its signposts, and then its groups by worth. Whatever a disk keeps of a database is a prefix of that list.
A foothold is the prefix that fits in 7% of the database's size, a resident's is a longer one, and a second home's is the core. So one ranking, one copier and one set of protected ranges serve all three.

| question | chosen | not chosen |
| --- | --- | --- |
| how a server hears of a database that never wakes | the catalog's leader gives it a home, at its creation or in one pass over the rows after an upgrade, an election or a page server's return | each server reading all rows, which is 300 times the work. A pass that never ends, which idle databases would pay for |
| what says that a foothold is wanted | a mark in the row, which only the leader sets and which an eviction or a deletion clears | a mark for "evicted and not woken since". Rows of earlier releases lack it, so a database in the trash would have been fetched again |
| how footholds shrink | one factor for the whole server, in steps of an eighth | levels, as residents have. A step from 7% to the core is too coarse |
| when one is refreshed | when its database has gone idle, and not while wakes come faster than one a second | while it is written, which a hot writer would never let end |

## Invariants

1. A foothold is ranges of immutable objects in the tier, and outlines derived from them. Every read checks what it gets, so a lost, old or damaged foothold costs only time.
2. The row names every server that has been told to keep one, so an eviction or a deletion reaches it. A server that was down finds out from the row.
3. A server copies only for a row that it has just read and that has the mark. A purge cancels the copy in hand, and the tier refuses bytes that were asked for before it.
4. No commit rests on a foothold. The store still confirms each object that a wake has used.
5. All footholds share a fixed number of tasks and one file. One that is complete causes no request, also after a restart.
6. All copies together take at most 7% of the database's size, or 12% for a new import.

| event | what it does to a foothold |
| --- | --- |
| a restore | makes a new head, like any write. The old head's ranges stay right for that head, and lose their protection when the database next goes idle |
| a fail-over | a wake goes to the second home, which has the core. Homes move only after `--rehome-after-ms`. A new leader makes one pass over the rows, since the last may have left some unhoused |
| an erasure, a deletion or an eviction | clears the mark, and wipes both homes. An order to house the row names the eviction that its sender saw, so a late one is refused |
| a token | nothing. `aged` needs the same token as a suspend |
| a budget | nothing is charged, and a blocked database keeps its foothold. A team's copies take its turn at the link, and one database fetches about one foothold a day unasked |
| a rebuild of the catalog | empties every tier. The leader's pass has them filled again |

## Figures

These come from a build at the lowest level of optimization, on a 32-core machine with a load average of 60 to 80, so the times are too long. Each row is one run, and its p99 is the slowest session. Times are p50 / p99 in ms, with 200 MB/s for each of two page servers.

`sessions --apps tracker,market --sizes-mb 8192 --databases 16 --days 1 --rate 1.7 --cases idle,lost-disk,lost-zone`, on packs that 937884c9 stored:

| a new user | sessions | first page | later page | write | requests, MB a session |
| --- | --- | --- | --- | --- | --- |
| idle | 16 | 832 / 1,171 | 16 / 802 | 402 / 731 | 316, 3.7 |
| its home is paused | 9 | 1,939 / 2,636 | 19 / 840 | 689 / 1,007 | 485, 12, with the 7 other sessions |
| its home has just lost its disk | 11 | 2,556 / 4,481 | 158 / 1,441 | 620 / 1,019 | 584, 335, with the 5 others and the refill |

The goal for an idle first page is 600 / 950, and 2,500 at p99 for a lost zone. **Both were missed here.** The first round of a page's waits is 280 ms wide, so 600 allows two rounds, and this run took about three.
Both disks together held 7.11% of the databases' size. That includes the footholds of three templates of 1 GiB, which the generator had not evicted, or about 0.27%. A database took 292 of the tier's ranges, so 1,333 would take a fifth of its index.

| upkeep, for each database | requests | MB |
| --- | --- | --- |
| making both copies from nothing | 36,078 | 556 |
| the next day, after a session and a night's writes | 6.5 | 2.6 |

Nearly all of those requests make outlines, which each home does by itself.

`storm --idle --sizes-mb 64 --wakes 300 --seconds 12` shared its four cores with a test suite. A row by its key took 216 / 497, one through an index 237 / 610, and a transaction 316 / 654, with 9.8% on disk. The medians show one round of the store where a fully cold wake has two. The tails were not taken again on quiet cores.

At 1 GiB, with one page server and 24 sessions, 937884c9 took 2,134 / 3,006 for a new user and 3,969 / 5,333 after an import. An idle database is fully cold there.

## What went wrong

- The pass over the rows read every key under the rows' prefix as a row. Hours of usage lie there too, and the leader stopped on one.
- Residents and footholds first shared one copying task. I blamed that for a slow warming on a full link, which the next item turned out to explain. Residents have kept their own task, since one foothold's copy could hold them up.
- A resident's outlines were made before its groups were copied, which took many small requests on a full link. They are now made afterwards, from the disk.
- Reads for a foothold counted as the store's word on their pack. That is the likely reason why one run of a test had a commit accepted on a pack that was deleted just after a restart. They no longer count.
- Evicting a branch first left its parent's foothold, so the branch's next wake was not fully cold.

## Not tried

- **A better guess after an import.** Groups are ranked by the heat that warm-ups use, whose guess gives a large table almost nothing and can't tell a used index from an unused one. An import's first page took 1,971 / 2,648 in a run of 12 sessions, against a goal of 900 / 1,300.
- **Copying outlines between the two homes.** It would halve the requests, and refill a lost disk's cores in minutes. From the store, that takes about 25 s for each database of 8 GiB by arithmetic, or most of a day for a server.
- **Sending wakes to the second home while the first refills.**
- A week of wakes, databases of 50 GiB, and databases that grew through SQL beyond the simulator's 37 MB.

## A second reading

A second reader [tested the invariants on real processes](../../measurements/footholds-tested.md), and found no wrong answer, leak or request at rest. The reader found no hole in the order to house a row: it names the eviction and the home that its sender saw, and each home that it replaces joins the nodes that an eviction tells.
