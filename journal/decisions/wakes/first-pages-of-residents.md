# Why residents still waited

[Levels](resident-levels.md) left 83% of a week's first pages within 300 ms, against a goal of 85. The week's median write took 124 to 143 ms, against 11 on 3674eee. A resident's first page took 62 to 70 ms, against 60.

Runs are single ones on 32 loaded cores, with the `optimized` profile, unless a section says otherwise. Times are p50/p99 in ms.

## The model

A temporary patch recorded each statement's pages and groups through 2,970 wakes. A script then played the heat, the ranking, the hot sets and the rest of the disk over them.
A first page counts as quick with a chance that falls with its misses. The figures are shares, in percent.

| heat | quick first pages | later pages that miss | writes that miss |
| --- | --- | --- | --- |
| as it was: by a statement's number, and 0.02 for a write | 90.6 | 23 | 49 |
| writes 0.4 | 89.1 | 24 | 18 |
| the first page's end is known, and writes 0.1 | 94.3 | 39 | 66 |
| the same, and writes 0.4 | 93.3 | 41 | 30 |
| the same, writes 0.2, and the third level ends at 98% | 92.5 | 38 | 32 |

**The write.** I suspected the listing before a wake's first commit. But with the check remembered, the median was still 44 ms. Half of all writes missed a page, so the median stood on a cliff.
3674eee warmed up 128 MB at every wake, which took in the indexes that writes land on. A resident gets no warm-up, and a write had next to no heat.
A weight of 0.4 would cure that alone, but in the model it doubles the misses of a fully cold first page, which shares the heat. So the last row was chosen.

A compressed week fits in 15 minutes, so it never shows the listing. A real database's wakes are further apart. A commit in such a wake's first 300 ms or so still waits for the rest of that round.

**The first page's end.** These sessions have no pauses. But each page begins by looking up its user, so the compute notes the leaf on which the wake's first lookup ends, and sees it again.
A first form of that rule agreed with a pause of 400 ms, put in for the trace, in 98% of wakes. A repeat now counts only after eight statements, since some libraries look up a session several times in one page.
An application that keeps its sessions elsewhere gets the heat by number, as before.

Smaller hot sets, slower fading, another prior, and 95% of the disk in place of 90 each moved the model by about a point or less.

## What the model left out

It gave 90% where the week gave 83, and the first build with the new heat gave 75. So I traced every request of a real week. Most misses of residents with three levels were for 20 KB: sheets of the directory.
Sheets had a fixed worth, which ranks below the hot bands of a small database. The first level now has them all.
The same trace showed that 90% of the new heat left out a tree that `tracker`'s first page reads, so the second level ends at 93%.

| `week --days 3`, third day | seed | load at the end | within 300 ms, by wake and by database | first page | later page | write | MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| df1fb434 | 1 | 41 | 82.9%, 56% | 72/1,034 | 16/538 | 44/852 | 28 |
| the first page's end, and writes 0.3 | 1 | 138 | 74.6%, 43% | 118/1,250 | 36/639 | 40/651 | 29 |
| writes 0.2, 98%, the directory and single pages | 1 | 38 | 87.4%, 64% | 59/1,008 | 17/544 | 16/739 | 27 |
| **that, and 93%** | 2 | 19 | 88.8%, 54% | 29/738 | 7/583 | 7/677 | 29 |
| | 3 | 49 | 93.0%, 67% | 58/1,102 | 15/587 | 14/600 | 20 |
| the same, with `--skew 0.5` | 1 | 62 | 74.1%, 67% | 159/1,407 | 124/623 | 114/824 | 70 |

The flat week had 58% and a write of 232 ms on a quiet machine, and is still short of the goal. Its later pages had a median of 28 ms, so they pay for the gain.

## The copier could starve

In one week on an earlier commit, the copier fetched 588 MB and then nothing. It gave way for as long as any read waited. Databases without their copies warm up at every wake, and that run's 310 MB/s about fill the window, so the queue may never have emptied.
That cause is inferred, since the run's metrics were not kept. A range now gives way for at most its length at 16 MB/s.

## Single pages from the disk

A resident's first page read 24 to 46 MB of groups for 184 pages. After a restart, 45% of the page server's samples were the kernel clearing memory for those.

| design | verdict |
| --- | --- |
| keep a reserve of cleared memory | Not built. It helps only until the cache is full, and 35 MB still take a disk of 1.3 GB/s 27 ms |
| **read a block's slots, and then the one page** | Chosen. The same first pages read 1 to 8 MB, in about three times as many reads |

Such a read can't check the block's seal, and the tier keeps bytes as the store sent them. A page's checksum doesn't cover its number, so a damaged slot could pass one page off as another.
Therefore the directory, which is sealed, must have the page in that group. The true slot is then there too, and a second one with its number breaks the slots' order. The seal's name of its place is compared as well.

A scan at first read 12 pages of every group singly: 2,510 reads of the disk in place of 167. So a wake has about 1,000 in all.

## Later runs

Six days of seed 1 gave 86.9% of first pages within 300 ms, a median write of 14 ms and 27 MB a wake, in one run on a busy machine.

On a quiet machine, with three clusters at once, a resident's first page at 1 GiB had a median of 69 ms (63 to 75 in nine samples), against df1fb43's 76 (63 to 90). The slowest was 139, against 113.
That gain lies inside the old range, so single-page reads have shown fewer bytes from disk, but not less time. The goal of 60 is **missed**. Following keys on residents is the next design to try.
