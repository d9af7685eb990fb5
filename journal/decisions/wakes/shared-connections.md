# Databases share parsed schemas

**Problem.** Opening a SQLite connection, parsing its schema and closing it were 24% of a compute's one-row wake, and preparing its statement twice was 5% more. A burst also opened one for each request:
256 one-row reads at once on a sleeping database of 1,000 tables took 14.2 s of CPU and 1.2 GiB, and 61 of them failed with `SQLITE_NOMEM`.

| way to parse once | verdict |
| --- | --- |
| point several connections at one parsed schema | SQLite changes a schema as it uses it, without a lock, and has no call for this |
| parse only the tables that a statement names | needs made-up pages under real answers, and writes need the rest for their triggers and foreign keys |
| a pool of blank connections | saves the opening, and not the parse |
| pass whole connections between databases | built |

[An earlier entry](wake-cost.md#weighed-and-not-built) turned the last one down for the sake of isolation. But streams already take connections in turn, and a restore already changes every page under one. What was missing was proof that two schemas are the same.
A parse depends only on the pages that SQLite reads during it, so a connection keeps those, and suits any database in which they are equal. That covers root pages, the encoding and the planner's statistics with no list of them.

- It stays within a team, and leaves with an empty page cache and no bound values.
- One that has prepared anything which could change its schema or statistics is never passed on. Nor is one with a virtual table: FTS5 remembers its configuration, and trusts a counter that two databases can share.
- A database gives its connection away after its first request, and at its suspend. From its second request on it keeps one, so the commit path is as it was.
- Scouts' connections pass in the same way, among scouts. That replaced their own cache.

A statement that is waiting for a page can't lend its connection, so a scout still has a second one.

## What it gains

The compute's CPU in ms for a cold wake, at 350 a second on four cores of an idle 32-core EPYC virtual machine, beside three other clusters. Release without LTO, three runs each. The last two rows are one build with a throwaway switch.
The databases are copies of two templates, which is the best case. Databases that were migrated after they had rows have different root pages, and get the last row.

| | one row | a transaction |
| --- | --- | --- |
| a34308e | 2.45, 2.43, 2.28 | 3.20, 2.69, 2.80 |
| shared | 1.07, 0.92, 1.04 | 2.69, 2.70, 2.97 |
| not shared | 1.31, 1.21, 1.41 | |
| tried, but never a match | 1.34, 1.29, 1.47 | 3.45, 3.71, 3.53 |

So it saves 0.3 ms of a read and 0.8 of a transaction, and costs a database with a schema of its own 0.06. A wake that writes is still no cheaper on the compute than at a34308e.

All roles together took 6.85, 5.07 and 4.63 ms for one row, against 8.70, 8.94 and 8.16. That is 58% at the median, where the goal was half. These runs last 6 s, so the page server's cache was still filling, which [overstates its cost](wake-cost.md#weighed-and-not-built).

| role | a34308e | then | estimated floor | what is left |
| --- | --- | --- | --- | --- |
| page server | 3.33 | 3.17 | 0.3, and 0.3 to 0.6 for each MB from the store | 1.7 MB through the kernel, and new memory |
| compute | 2.43 | 1.04 | 0.3 | SQLite is 13%; the rest is messages, wake-ups and new memory for pages |
| catalog | 1.74 | 0.52 | 0.1 | flat: applying is a fifth, and the rest is Raft's messages |
| gateway | 0.34 | 0.43 | 0.15 | flat |
| log nodes | 0.73 | 0.16 | 0.01 | their messages |

## Bursts

Connections of over 512 KiB are opened one at a time, and the requests behind take whichever comes free. So a burst opens as many as it can parse while the first ones wait for the store. A fixed limit would have made small schemas queue for the store too.
The same 256 reads now take 0.9 s of CPU and 179 MiB, with a median of 669 ms against 2,152, and none fails. One run each, on a busy machine.

## A wake that opens no segment

We measured the most that it could save, with a throwaway patch: the compute made up the log nodes' answers, and no node sent them anything. That isn't safe, and a safe design would add a read of the catalog's quorum to every later request, and a change of segments to the first write.

The patch finished once, at 100 wakes a second on a busy machine: the log nodes cost nothing, and the compute 2.05 ms. Two later runs of that build without it gave 0.25 and 0.35, and 2.27 and 2.28.
Every other run with the patch hung, and we didn't find the cause, so there is no quiet comparison.

The better evidence is what all of a segment's work costs now. At 350 a second the log nodes take 0.16 ms, and the log's client and writer are under 5% of a compute's profile and 1.5% of a page server's.
That is about 0.25 ms of 5, so it was not built.
