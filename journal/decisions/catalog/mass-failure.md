# What a dead tenth of the fleet sets off

**Problem.** On [real machines](../../measurements/many-machines.md#a-cut-stalls-every-wake), cutting off three of 31 storage machines stopped every wake for 3 s. The guess was that wakes starved in the catalog's queue.

**Reproducing it.** One machine: 20 log nodes, 10 page servers and 4 computes on ten cores, and the leader alone on one. 22,000 databases are awake and commit every 20 s, 1,000 more commit each second, and
4,000 cold wakes come in 18 s. At the seventh second two log nodes and a page server get SIGSTOP. About 7,000 databases then need a new segment, and 2,200 a new page server.

The guess was right: commands waited 0.7 to 1.1 s on average, against a few milliseconds before. It was not the whole cause. Each of those databases cost:

| work | does a client wait for it? | now |
| --- | --- | --- |
| a roll-over, all within 200 ms, ahead of every wake | only if two members are gone | spread over 0.1 ms for each awake database. The leader lets in 32 at a time, and each rests as long as it took |
| the leader's reminder to roll over, repeated after 10, 20, 40 ms and so on | no: the owner nearly always knows | sent only once that spread is over |
| a review of its row, under the lock that every route needs | for a dead compute or page server | log nodes have a scan of their own, which rests three times as long as it works |
| unpacking the row's block, for each of about ten reads | | plain values are cached |
| an upload, to repair the closed segment | no | 200 a second for each page server, unless one copy is left |
| a new page server | if it reads | still first, 256 at a time. Wakes have a quarter of each entry |
| that server's fetch of the head | if it reads | 16 at a time, or at once for a read |

A roll-over that can wait becomes urgent again: a writer that is owed an answer by two dead members goes at once, and the leader judges from the row whether two members still work.

**Steps**, one run each, on a machine whose other load changed from run to run:

| | wakes in the worst second, of about 250 offered | what was then the limit |
| --- | --- | --- |
| before | 49 | the catalog's queue |
| a share for wakes, a lane below them for roll-overs, their spread, later reminders, paced fetches | 38 and 49 | the leader's core was still full |
| the cache, the resting scan, and roll-overs that rest in place of that lane | 101 and 238 | a compute's part of a wake took under 60 ms. The page servers were full |
| paced repairs | see below | |

**The wrong guess** was that ordering the queue would be enough. A lane decides only who goes next. With the leader's core full, a wake also waits at every step before and after the queue, behind the work that
each admitted roll-over sets off. What helped was to admit less when the leader is slow.

**Result.** Three runs each, in turn. These had smaller page caches than the steps above, since growing ones spent half of the page servers' time on fresh memory.

| | before (ee53e23) | after (b1524e2) |
| --- | --- | --- |
| wakes finished in the worst of the four seconds after the verdict | 6, 40, 58 | 250, 318, 351 |
| the whole storm's p99, by key, ms | 4,579, 3,129, 2,241 | 1,364, 1,236, 697 |
| the slowest wake | 6,193, 3,521, 4,170 | 3,162, 2,863, 2,681 |
| the writers' p99 | 44, 53, 39 | 27, 28, 19 |

The slowest wakes are now those that had gone to the stopped page server, and most of their wait is the 1.75 s until the verdict.

**The price** is time with two copies. At 50,000 awake, the last roll-over starts 5 s after the verdict. A drain of a log node is slower too: 5 to 6 s for 1,500 databases on three page servers, on a busy machine.

**Not built.** One command for all of a dead page server's rows. It would save little, since each row must still be read, changed and announced, and it would be a new stored command.
