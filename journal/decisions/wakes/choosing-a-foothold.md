# Choosing a foothold by the first page's longest chain

**Problem.** With [footholds](footholds.md), a new user's first page at 8 GiB took 566 to 629 / 958 to 1,013 ms, against a goal of 600 / 950. Two wide rounds of the store take 508 / 576, so the tail had three or four.
Times are p50 / p99 in ms.

## Counting rounds

We fixed the store's latency at 300 ms, printed each statement's wait, and printed the share of each tree that a foothold held. The databases had 1 GiB, and each cell is four to six sessions.
`helpdesk` was kept out of all this.

| rounds of a new user's first page | `tracker` | `market` | `accounts` | `forum` |
| --- | --- | --- | --- | --- |
| before | 3 | 2 to 3 | 2 to 4 | 1 |
| writes and later pages capped, a statement's last tree halved, and wider guesses | 2 | 2 to 3 | 2 | 1 |
| an index that leads to the next statement's rows counts in full; two runs | 2 to 5 | 1 to 3 | | 1 |
| indexes count as read all over, and a part of a tree keeps together | 2 | 1 to 2 | 2 | |

The second row's changes were not measured apart. The third row's `tracker` was no worse by its change: more sessions showed a fault that was there before.

| what the footholds showed | the rule |
| --- | --- |
| A night's job of ten transactions gave the indexes that it wrote more heat than a first page gave its own. Each such wake also faded the rest by a tenth, so a day of hourly jobs would have erased the first page | What follows a first page gives a tree at most 0.3. A wake that mostly writes counts as a fiftieth of a session |
| An index that only gives a count was held, and one that leads to rows was not. Keys are followed ahead, so the count was fetched beside a longer chain anyway | A statement's last tree counts for half |
| That rule dropped the index of a list that follows its own count, since the list reads no new leaf of it | An index counts in full if the next statement begins in a table |
| Three look-ups of random keys had all fallen in an index's nearer third, and only that third was held | The heat is mixed with an even spread, by how likely that is given the reads' number and reach |
| A cold day's warm-up left half of an index on the disk. That half got the advantage of being kept, and the other half lost its place | The advantage goes to a whole part of a tree, by the share of it that is kept |
| An idle wake's single leaves didn't count as cold reads, so only one such session in sixteen taught anything | They count. A session now uploads its hot set, which is 3 to 10 MB |
| By arithmetic, from about 30 GB the head lacks the upper pages of the largest indexes, whose groups then count as in no tree | Those pages are read from the outlines |

**Not built.** The playbook knows which statement depends on which, so a page server could work out the chain itself. That needs a new message and a simulation for each choice, and the rules above reached two rounds without.
A part that doesn't fit is still held in part, which is wasted if statements need all of it: up to a sixth of `tracker`'s room. Passing over it needs the room to be known before the ranking.

**The price.** Writes lost their indexes. A transaction of four inserts with random keys and an update waits four rounds or five, where it waited four at most. Its p99 rose from about 815 to 923.

## Wider guesses

A rule that takes one row of a list followed only the first. Where the page server reads single leaves, three more rows are now followed once a guess has waited 15 ms, unless the application has chosen by then.
Following them at once would multiply the requests of a page whose choices all come from the disk within milliseconds, and was not built. The schema's guesses take six rows of a child and not two, which took an import of `accounts` from four or five rounds to four.

These guesses hold no data, and stay within the allowance that all guesses have. So a restore, a fail-over, an erasure, a token and a budget do nothing new to them.

**An import keeps the old guess,** which takes small trees and right edges. Its first page has three or four rounds. The five that were once reported came from a machine at a load of 90.
The schema could tell an index that nothing refers to from one on a foreign key, but a page server reads no SQL.

## Lost zones and disks

A second home now also keeps the best 0.3% after the core, since the smallest trees are those that find a session's user. With its home paused, `market` went from 1,255 / 2,490 to 654 / 947, and `tracker` from 1,471 / 1,625 to 1,943 / 2,359.
Each is six sessions, and the ranking changed between them too. We don't know why `tracker` rose.

A server makes eight footholds at once. In the simulator, eight then take under twice as long as one. A whole server's refill was not measured: by arithmetic, 1,333 cores take about 70 minutes, at about 5,800 requests a second.

A branch names its parent's signposts and hot set, which the parent may replace. Copying a missing one gave `DAMAGED` for a warming, and ended a foothold. A fault run found it. Such a hint is now left out.

## What footholds replace

| part | measured | verdict |
| --- | --- | --- |
| the copy of the rest | Fully cold at 1 GiB and 200 MB/s, on four cores, in two runs of 16 sessions. With it: first pages 1,471 / 3,205 and 1,492 / 2,638, later visitors' p99 1,755 and 1,155, and 211 and 252 MB. Without: 1,911 / 2,628 and 1,587 / 2,402, then 1,408 and 1,311, and 176 and 181 MB | **deleted** |
| hot pages | With them cut to 20 KB, a fully cold new user at 8 GiB took 3,922 / 9,232 against 4,669 / 9,069, and uploaded 0.7 MB against 4.7. One run of 24 | No goal for new users needs them, so [the earlier verdict](single-leaves.md#first-figures) was the tighter window's doing. **Not yet deleted:** a returning user wasn't measured |
| habits | They decide whether a foothold has signposts, which take 12 to 21 MB of each GiB's 60. `tracker` has 7 to spare | kept |
| the head's parts | not measured | kept: stored heads have them, so their reader must stay |

## Result

A release build of d3045130, without link-time optimization, on the flat store. Four clusters ran at once on a quiet machine of 32 cores, each on cores of its own. Each row is one run, and no answer was wrong.

```sh
tidewell-load --tidewell target/release/tidewell --dir cluster --seed 1 --up "--page-servers 1 --node-option page=--disk-cache-mb=40000" \
    sessions --days 1 --rate 1.7 --link-mb 200 --apps tracker,market,helpdesk --sizes-mb 8192 --databases 24 --rounds 5 --cases idle-import,idle
```

| | sessions | first page | later page | write | requests, MB | on disk |
| --- | --- | --- | --- | --- | --- | --- |
| idle, a new user | 120 | 450 / 599 | 8 / 647 | 450 / 923 | 479, 1.1 | 5.6% |
| of those, `helpdesk` | 40 | 494 / 615 | | | | |
| idle, after an import | 24 | 732 / 918 | 12 / 1,004 | 144 / 394 | 547, 1.0 | 10.4% |
| idle, `tracker` at 50 GiB | 12 | 487 / 567 | 10 / 580 | 657 / 900 | 582, 2.2 | 5.6% |
| its home is paused | 12 | 947 / 2,359 | 7 / 706 | 676 / 894 | 755, 2.6 | 6.8% |
| fully cold, after an import | 24 | 4,866 / 6,226 | 777 / 4,575 | 505 / 791 | 281, 146 | |
| fully cold, a new user | 24 | 4,669 / 9,069 | 560 / 6,513 | 713 / 951 | 366, 160 | |

The new users came in five rounds to the same 24 databases, so later rounds had more to learn from. With one page server there is no second copy, which would add about 1%. The last four rows had their disks in memory, and the last three used `tracker` and `market`.
Fully cold first answers had a p99 of 805 and 947. Each day's upkeep read 104 MB a database at 8 GiB, the first fall from an import's share included.

`week --days 5 --day 70`, on four cores, gave first pages of 28 / 536. Of those 86.3% came within 300 ms, at 15.5 MB a wake, where 86.9% and 27 MB were measured before footholds.

At 74f75974, alone on that machine, `storm --idle --streamed --sizes-mb 256 --population 900 --wakes 600 --follow-ups 100 --writers 100 --seconds 15 --link-mb 200` gave 123 / 284 by key, 161 / 298 by index, 196 / 298 for a transaction, and 273 / 705 for a join after a row.
Those databases were new copies, with 9.1% on disk. An earlier run of `storm --idle` had failed, and this one didn't. Its defaults need over 200 GB of tier, which may be why.

These single runs had `tracker` and `market` at 1 GiB, on four cores of a machine at a load of over 100. The build had the new ranking and guesses, and not the second home's larger share.

| first page | sessions | measured | 0.3.0 |
| --- | --- | --- | --- |
| idle on the `s3` profile, a new user | 16 | 222 / 347 | |
| the same after an import | 8 | 283 / 360 | |
| a resident | 24 | 115 / 180 | 124 / 182 |

Nothing was built for residents. Their routes already bring a descent's pages together, and the listing that confirms their objects already begins with the wake.

**Not measured:** idle databases beside 0.3.0 in one run, wakes a second, 1 GB/s, and a real application. Databases that grew through SQL were tested only in the simulator, at 37 MB.
There, 21 jobs that only write left 7.1% on the disks, because of the tier's sectors. A small database now leaves an eighth of its claim for those.

## A job's writes hid the tables that joins read

A join after a first row had a p99 of 705 ms, against 700. In a trace, the slowest joins had three rounds: the index's leaf, twenty rows, and then their related rows. The related table would have fitted in the foothold, but whole groups of it came from the store.
A third of those databases had been written since their import. That one job had ended the guess, so a tree that it hadn't touched counted as unused. Now every tree may be used until the wakes that have been learned from add up to about one session.

| idle, 256 MiB, 100 joins, one run each | a join after a row | as the first request | MB for that |
| --- | --- | --- | --- |
| before | 281 / 668 | 322 / 729 | 0.67 |
| after | 273 / 476 | 278 / 542 | 0.05 |

Two rounds remain, whose limit is about 560 at p99. After about 50 jobs and no session, the guess still ends.
Databases of 128 MiB that were written through SQL gave 137 / 287 by key, 154 / 294 by index, 225 / 307 for a transaction, and 260 / 529 for the join, with 50 or 60 of each. Their copies had 8.2% on disk.

## A real application misses the goal

better-auth at 481 MiB, with 24 sessions a case at 1.7 a second. The link had no limit, and each is one run on four cores of a busy machine. The same page takes about 80 ms warm.

| first page | idle, 059da2dd | MB | fully cold, 0.3.0 | MB |
| --- | --- | --- | --- | --- |
| after an import | 991 / 1,292 | 1.1 | 881 / 1,326 | 151 |
| a returning user | 130 / 160 | 0.0 | 270 / 354 | 110 |
| a new user | **1,040 / 1,337** | 0.7 | 384 / 604 | 111 |

Every key is random text, so each lookup reads an index's leaf and then a row's, and no 7% of the file holds a new user's. By its time, the page is a chain of about seven narrow rounds, where the goal allows four. We didn't trace it.
0.3.0 is quicker here because its warm-up fetches most of so small a database. That takes 190 MB/s at this rate, which is all of a server's share of the storm, and it gains nothing like that at 8 GiB.
So the two designs trade time for bytes, and neither meets both 950 ms and 40 MB. **With bandwidth to spare, this is slower than the last release.**

Not built: a warm-up for idle wakes whose last sessions waited for many rounds, within what is spare; and signposts for every statement of a session, which would make each lookup one round.
