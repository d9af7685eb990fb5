# The trips of an idle database's sessions

**Problem.** With a foothold, better-auth's first page took 1,040 / 1,337 ms, where 0.3.0 took 384 / 604 from fully cold. On new applications at 1 GB and 200 MB/s, the slowest of 96 first pages took 1,193 ms, and the slowest write 1,418. Nobody had traced them.
Times are p50 / slowest in ms. All runs had four cores of a machine at a load of 30 to 80, one page server, and disks in memory. Every answer was checked.

## The limit

A round of the store takes about 133 ms for one hedged request, and about 260 for twenty. So 600 ms allows two wide rounds or three narrow ones, and a second allows three or five.

## The trips

We fixed the store's latency at 200 ms, and printed each statement's wait. `chat` and `billing` were written for this, with UUID keys. `helpdesk` and `school` were kept aside.

| | a new user's first page | its write |
| --- | --- | --- |
| `accounts` | 2: the session's row, then the user's rows | 1 |
| `tracker` | 2: the issues, then their labels | 4 or 5 |
| `billing` | 2 or 3 | 3 or 4 |
| `chat` | 4 or 5: messages, then reactions, with one or both of their indexes | 3 |
| better-auth | 3 to 6: the token's index, the session, members twice, and their users | |

A first page's guesses already run as early as their keys are known. What remains are rows that no 7% can hold, and an index that didn't fit.
Each statement of a write paid a round of its own, for two to four leaves. An insert that met a full leaf seems to pay a second, for the neighbours: such double rounds were in most of the slowest writes.

## When to warm up

| option | result |
| --- | --- |
| never, as in 0.4.0 | better-auth has five rounds |
| whenever the link isn't narrow | `accounts`, `market` and `forum` at 480 MiB took 77 MB a session, and their first pages 426, 366 and 332 at the median. That is no gain |
| on a link of 200 MB/s too | 58 MB a session against 11. First pages took 581 / 831 against 544 / 853, and writes 364 / 1,022 against 519 / 955. The slowest gain nothing, since they come when the link is busy |
| by the rounds that the last sessions were timed at | Not built. A session that was warmed up shows few, so every other one would be slow |
| by the heat of what the disk lacks | It gave 5.3 to 6.3 for `accounts`, which has two rounds, and mostly 5.3 to 6.7 for better-auth. Heat adds up reads that run side by side |
| by the longest path through the playbook's rules | `accounts` got 4. One key has several rules, and the latest of them made a detour |
| **by the earliest rule for each query, from the page's first** | `accounts` 2.0, `tracker` 2.0, `market` and `forum` 1.6 to 2.7, `billing` and `chat` 2.9, and better-auth 4.1 to 5.3. The first six took 4.9 MB a session at 480 MiB |

A compute sends the roots of each chain's trees once the page has begun. The page server adds up, along each, the share of a tree's heat that its disk lacks. A tree that is in no chain is foreseen by nothing, and adds to the longest.
Nothing new is stored, and the count doesn't depend on whether earlier sessions were warmed up. Before the first session there is no count, so a warm-up goes ahead if it holds most of the expected waits.

A statement also takes its group from a warm-up that lands before its own leaf does, and no longer waits for the tier to have it. That was not measured apart.

| better-auth at 481 MiB, no limit on the link | first page | MB |
| --- | --- | --- |
| a new user, before | 1,040 / 1,337 | 0.7 |
| now, in two runs of 12 and 24 | 405 / 587, 399 / 479 | 80 |
| after an import, before | 991 / 1,292 | 1.1 |
| now | 465 / 564, 395 / 548 | 102 |
| a returning user, now | 93 / 128, 101 / 140 | 77 |

The figures from before are [earlier ones](choosing-a-foothold.md#a-real-application-misses-the-goal). A returning user's bytes are wasted, since the wake can't know who has come.
Six lookups by random keys in a new copy take 1.4 trips, where they took 5.2.

## On a narrow link

| change | why |
| --- | --- |
| A write has a shape, and follows from keys as a query does | The later statements' leaves come during the first one's round. An update then needs no round, and an insert a narrow one |
| An insert's guess goes by its keys, and isn't run | Its unknown values would break constraints. They stand in as the highest values, since they are mostly times |
| A real insert's leaves come with their neighbours, where leaves are read singly | It spares the second round. In the scout it would have fetched two more groups for each index of a fully cold database |
| Guesses for other choices have their own allowance, end once the application has chosen, and cover eight rows | They could use up the allowance that the chosen row's guesses needed. A test shows that. A run with 2.5 ms on each message didn't |
| [A list is no scan](../../bugs/storage/bug-list-is-taken-for-a-scan.md) | It filled the link |

```sh
tidewell-load --tidewell BINARY --dir DIR --seed N --up "--page-servers 1 --computes 1" sessions --days 1 --rate 1.7 \
    --link-mb 200 --apps tracker,chat,billing --sizes-mb 1024 --databases 24 --rounds 2 --cases idle --pause 0.5
```

| | first page | write | requests, MB |
| --- | --- | --- | --- |
| those three, 48 sessions; before, in two runs | 556 / 1,026, 581 / 1,075 | 603 / 928, 575 / 957 | 571, 6.2; 587, 7.0 |
| with writes guessed, the allowance, and a warm-up by heat | 544 / 853 | 519 / 955 | 566, 11.3 |
| with all, in two runs | 556 / 818, 578 / 863 | 551 / 827, 521 / 771 | 620, 8.9; 583, 11.3 |
| `helpdesk` and `school`, 96 sessions; before | 440 / 595 | 450 / 754 | 640, 6.0 |
| with all | 492 / 686 | 387 / 762 | 646, 11.8 |
| the same, 48 sessions; before | 389 / 663 | 435 / 815 | 651, 4.9 |
| with the longest path as the count | 433 / 660 | 373 / 716 | 687, 9.6 |

The builds with all changes had debug assertions on. The slowest of 48 is a noisy figure. The first pages' medians didn't move on the first three. **On the other two they rose by about 45 ms in both pairs,** each time at the higher load, and we didn't find out whether that is the cause. Footholds took 5.5%.
A new server warms up until it has seen its link full, which is the likely cause of the added bytes. None of these applications was as slow as those that gave 1,193 and 1,418, which we don't have.

## What stands in the way of 600 ms

- **Each insert with a new random key waits a round** for that key's leaf, since nothing knows the key sooner. By arithmetic, the slowest of 96 takes about 850 ms with four, and a second with five. Only those indexes on disk would mend it. They take 34 MB for `tracker`, whose foothold has 43 MB for groups.
- **A chain of two lists has three or four rounds** unless both indexes fit. `chat`'s take 38 MB of 60, and the small tables that find its user take 21.
- **A stored playbook has no words.** So a guess for `status = 'started'` goes to another leaf, and `tracker`'s update often still waits.

Not built: weighing the heat by the chains, so that a foothold drops side branches. Worked by hand for `chat`, it hardly changed the order.
