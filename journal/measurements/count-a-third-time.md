# A lost zone at full count, a third time

## The questions for real machines

1. With 300 storage machines and 400,000 databases, does a zone's loss at the peak of a storm leave no database waiting over 5 s?
2. Do some 280 new log nodes join such a cluster cleanly?
3. Does that cluster make 1,000 branches a second for one team, with a p99 of 2 s to the first write?

[The last answer](count-again.md) to the first was 15 to 34 s, and its cure for the second was confirmed only for restarts. [The leader has been rebuilt](../decisions/catalog/a-leader-that-keeps-up.md) since, against a pretended fleet.
That fleet has no gateways' retries, no log nodes' polls and no network, and it shares its cores with the members. The third question needs the same machines for two more minutes.

## The cluster

It was laid out as [last time](count-again.md#the-cluster), with 359 machines and 868 cores. The build had the changes of 7bed2113 and its parent on top of 4abe32ab, in the `optimized` profile. Three things differed:

- Every database was of 1 GiB, and the sessions' applications of 256 MiB. The catalog's work doesn't depend on size.
- Page servers had no disk tier, so that none spent the run making footholds. The leader still gave each database its homes.
- The first 40,000 copies were made on 12 storage machines, before the other 288 joined.

```sh
tidewell-load --connections 15000 faults --streamed --compressibility 32 --schemas shop,wiki --sizes-mb 1024 \
    --population 400000 --wakes 30000 --seconds 60 --writers 20000 --sessions 60 --cases none --peak-at TIME --run NAME --shard I/6
```

## No database waits over 5 s

Each column is one run, measured at full count, as p50 / p99 / longest in ms. Each process of the leader's zone got SIGSTOP at the peak.

| | 34,000 awake at the loss | last time | 54,000 awake, 20,000 of them quiet | last time |
| --- | --- | --- | --- | --- |
| cold wakes | 400 / 1,922 / 3,680 | 650 / 8,421 / 12,935 | 390 / 1,663 / 3,101 | 893 / 16,507 / 33,915 |
| commits | 17 / 951 / 3,418 | 31 / 7,180 / 14,803 | 15 / 229 / 2,875 | 42 / 14,377 / 34,013 |
| first pages after an import, p50 / longest | 1,602 / 5,038 | 5,235 / 21,266 | 1,904 / 6,615 | 9,044 / 39,354 |

No answer was wrong, and every commit was read back from cold while the zone was still lost. After each run the zone was resumed, and all its nodes were healthy within seconds.
A first page is 8 to 15 statements in turn, and at least three of the 120 took over 5 s. The aim of 2 s for a single wait is missed, and the longest were wakes that were under way at the loss.
The percentiles are of the whole minute, so that of the 30 s after the loss alone is higher.

These are the second run's figures from the new leader's metrics.

| seconds after the loss | 1.1 | 1.6 | 2.1 | 3.1 | 4.1 | 5.1 | 7.1 | 9.2 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| commands a second, since the column before | 4,600 | 18,000 | 18,000 | 15,000 | 14,500 | 17,000 | 13,000 | 9,000 |
| their mean wait, ms | 106 | 84 | 147 | 50 | 75 | 42 | 47 | 54 |
| chores, thousands | 6 | 20 | 34 | 47 | 42 | 37 | 31 | 31 |

In both runs a member led after half a second, and all 213 lost nodes were judged dead within 1 s. No other node was. The leader used about three of its eight cores, as before, and its tunnel most of another.

## New log nodes join cleanly

All 671 nodes were healthy 5 s after the last of the 288 machines had started. The leader stayed in office, and declared nobody dead. The old log nodes had notes of 40,000 copies by then, and not of 400,000. I didn't check that their rings were full.

## 1,000 branches a second are still too many

One generator used one team's token on all 18 gateways, with [audit entries in batches and a window that grows](../decisions/teams/a-window-that-grows.md).

| asked a second | outcome |
| --- | --- |
| 400, for a minute | p50 1,148 ms, p99 1,768 ms and longest 2,984 ms to the first write. Others' wakes had a p99 of 562 ms, and their commits 58 ms |
| 1,000 | The cluster fell behind at once, and grew by about 450 databases a second. The generator ran out of files, and I stopped it after two minutes |

**The leader was short of packets.** At 1,000 it answered 7,000 to 9,000 commands a second, and its machine was 40% idle. But it took 114,000 TCP segments a second and sent 133,000, through a tunnel whose one thread was nearly full.
Its round trip to a follower rose from 2 ms to between 10 and 27. A command then took 50 ms, and so the team's window stayed small.

That is about 250 segments received for each branch, of which commands are a small part. I didn't count the calls by kind. By reading, a branch's life also makes these:

- a `ReadEra` before each durable step and after each note, and a `ReadBackup` for each wait for the backup;
- a read of the row every few milliseconds, while a deletion waits for its compute to stop;
- the leader's announcements to a page server and to the homes, which in a fleet this wide seldom share a packet.

A real network costs less for each packet, and a smaller fleet shares more of them, so neither need show this limit. Neither has been measured. The next step is to count the calls, and to let a command's answer carry the era and wait for the backup.
