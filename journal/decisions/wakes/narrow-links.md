# Bytes are saved only on a link that is measured to be narrow

**Problem.** 0.4.0 read [by slots](slots-first.md), in three rounds, whenever the link looked crowded. Warm-ups make any link look so, and a cold join took 4.5 trips on a link with no limit, where 0.3.0 took 3.2.
And where the link really was narrow, a fully cold first page at 8 GiB had a p99 of 3.5 to 4.8 s.

Times are p50 / p99 in ms, and each p99 is the slowest of 24 sessions at 1.7 a second. Each figure is one run, on four cores of a machine at a load of 30 to 85 that also ran the store and the generator. Only `tracker`, `market` and `accounts` were used for tuning.

## The measure

| a link is narrow if | verdict |
| --- | --- |
| the window's calm part is under 48 MiB | Not built. That part also shrinks for want of cores or memory, and a few late bodies halve it: it was 21 MiB on an idle link of 1 GB/s |
| it would take two rounds for a session's 128 MiB and the backlog, at the rate that it showed while most bodies were late | Built. The join takes 2.7 trips |

The rate is the bytes that arrived, over the time in which any were arriving. A link that has never been full has no rate, so a new server spends bytes until its first burst shows that it mustn't. On 200 MB/s it read 180 to 225, and on 1 GB/s 590 to 1,170.
It doesn't see hedges' losers, so it read 110 to 125 while those took half of the link.

**Wrong guess.** A running mean was to smooth stalls. After a link fell from 3 GB/s to 200 MB/s, it was still taken for wide in 42% of first pages' reads, and the slowest page took 5,341. The better of the last two samples ignores one stall, and follows in half a second.

## With spare bandwidth

At 1 GiB and 1 GB/s, an import's first page is a warm-up and then three levels of 20 to 60 groups. A trace of every read showed three faults.

1. **Its guesses were speculation.** They queued for up to 124 ms behind their own warm-up, and went unhedged. One error then cost 750 ms, and a level of 50 reads meets one four times in ten.
2. **The calm part was small after a pause,** so a wake's warm-up sent 26 MB of its 128 in time. It now keeps room for a warm-up unless the link is narrow or tasks are late.
3. **Prefetches lost their hedges** once they had half of the calm part, since each loser is received. A full link now cuts large losers off.

| | after an import | a new user | MB |
| --- | --- | --- | --- |
| 937884c9; two runs | 975 / 1,438, 889 / 1,562 | 614 / 945, 634 / 905 | 453 and 305, 261 and 217 |
| a0134f69 | 936 / 1,653 | 585 / 850 | 209, 195 |
| the measure alone | 1,084 / 1,502 | 636 / 913 | 218, 194 |
| + this page's guesses as prefetches, and a warm-up overtaken at once | 981 / 1,376 | 606 / 895 | 235, 195 |
| + all guesses in the prefetches' lane, in place of that | 888 / 1,346 | 655 / 1,079 | 256, 220 |
| **the measure, and the three mends** | 847 / 1,221 | 632 / 933 | 252, 202 |

Overtaking at once showed no gain, and next pages' guesses in the prefetches' lane took room from warm-ups. Neither was kept. The last two mends were not timed apart.

## On a narrow link

At 8 GiB and 200 MB/s, the old rule sent whole groups until half a round was waiting, and one session counted for a third at most. So groups queued for a second and went unhedged, while others took three rounds to save 150 KB.

| a prefetch takes its whole group | after an import | a new user | its later pages | MB, requests |
| --- | --- | --- | --- | --- |
| 44b444fa | 3,478 / 4,768 | 2,814 / 3,480 | 8 / 1,591 | 130, 1,892 |
| the measure alone, with its running mean | 3,588 / 4,952 | 3,336 / 5,341 | 248 / 1,934 | 134, 1,693 |
| while ten like it fit in half a round | 3,584 / 5,288 | 2,640 / 4,059 | 381 / 2,361 | 108, 1,786 |
| the same in 70% of one, or within its database's first 3 MB; losers cut off | 3,267 / 4,317 | 2,324 / 3,154 | 9 / 1,435 | 114, 1,727 |
| while a fifth of a round is in flight, or within those 3 MB; likewise | 3,508 / 4,395 | 2,259 / 3,017 | 14 / 1,152 | 90, 2,100 |
| by its size, but always once its database has 128 pages under way | 3,260 / 4,674 | 2,609 / 4,481 | 16 / 1,545 | 125, 1,476 |
| **while a third of a round is in flight, or within 3 MiB, or if it has under 256 KiB** | 3,119 / 3,574 | 2,071 / 2,828 | 9 / 1,284 | 124, 1,736 |
| on the `s3` store: 44b444fa | 1,244 / 1,903 | 1,009 / 1,630 | 6 / 673 | 114, 881 |
| and the chosen rule | 1,311 / 2,157 | 937 / 1,337 | 8 / 495 | 113, 885 |

From the third row on, this page's guesses are prefetches. The third to fifth rows also held warm-ups to 30% of the calm part, which wasn't needed. The sixth shows [a bug](../../bugs/storage/bug-many-guesses-lose-their-maps.md).

**Cutting off losers** had [been passed over](cold-sessions.md) on a link of 1 GB/s. On a narrow one they took half of all bytes. It also helps single rows: a storm of 75 a second on 200 MB/s had p99s of 577 to 598, against 44b444fa's 785 to 796, with 1.4 MB a wake for 1.8.
Each cut costs a connection, at most one for each 128 KiB. Its cost with TLS is still not measured. Where the second copy waits for the p90, as on S3, only one read in ten has a loser.

The pages of one call are judged before any of them has joined the queue. So a list whose groups are all asked for at once goes whole if its database has little else under way.

## On other seeds and applications

| | before | after |
| --- | --- | --- |
| 1 GiB and 1 GB/s with `forum` and `helpdesk` in place of `accounts`, beside 937884c9; two seeds: an import | 799 / 1,217, 813 / 988 | 824 / 1,162, 710 / 1,146 |
| a new user | 588 / 713, 542 / 693 | 605 / 762, 588 / 724 |
| 8 GiB and 200 MB/s, beside 44b444fa: an import | 3,330 / 5,001 | 3,287 / 4,223 |
| a new user | 2,882 / 4,497 | 2,204 / 3,031 |
| 900 single rows with no limit, beside 44b444fa: p99 by key, by index, in a transaction | 505, 509, 535 | 506, 545, 530 |
| their requests and MB | 9.0, 2.2 | 9.0, 2.2 |

With spare bandwidth the two builds are level, within what the slowest of 24 can show: the later one was slower in three of these four pairs, by 31 to 158 ms. Its two runs had [an exception for maps](../../bugs/storage/bug-many-guesses-lose-their-maps.md) that has since gone, and that only a narrow link meets.

## What stands in the way

- **700 ms at 1 GiB.** A warm-up lands after 350 to 480 ms, and a level of 20 hedged reads takes 260 more. A new user of `market` needs one such level, and an import two or three. Only a warm-up of the whole 370 MB would leave none, and 1 GB/s carries that 2.7 times a second, where the storm peaks at 3.4.
- **2,000 ms at 8 GiB.** The slowest pages have 7 to 9 single reads in series at about 170 ms, and then two or three wide levels, of three rounds each where they go by slots. With no warm-up even 1 GB/s [gave 2,390](slots-first.md#the-predictors-that-footholds-were-to-replace), and 200 MB/s has no room for one.
  A block that began with its interior page would save a round in each wide level, or about 400 ms. That is a change of format, and was not built.
