# Admitting requests by their wait

**Problem.** A compute at 1.2 times its capacity answered nobody in time, and refused nobody. All statements shared the threads in slices of 200 µs, so all finished late together. The limits counted requests, not time. Every move to a new compute failed, since a move first waits a second for the requests under way.

## The design

`crates/libraries/admission` has the rules, and [the manual](../../../docs/overload.md) says what users see.

| question | choice | what was rejected, by argument alone |
| --- | --- | --- |
| Where do requests queue? | After their first millisecond, for a few seats | A queue before the start can't tell short requests from long ones |
| What shows a backlog? | The number waiting, times the pace at which they leave | The age of the oldest tells too late: at ten times capacity, half a second of arrivals is five seconds of work |
| Which clock? | The process's CPU time, never faster than the wall clock | By the wall clock, a stall or a busy machine would refuse light loads, and most clients never retry |
| How long a wait? | 2 s throughout a second of work, and then 0.5 s | One low limit refuses bursts. One high limit makes every answer slow |
| Who is refused? | Newcomers, some of them only once they prove long | Trying every newcomer for a millisecond takes a whole core at ten times capacity, so failed trials get 2.5% |
| How does the catalog hear? | A busy compute that refuses reports its pressure as full | A new field would have needed a new version |

The price of the work clock is that a compute with a third of a core tolerates three times the wait.

**Invariants.** A request is turned away only before it asks to commit, and its work is then dropped, as when its token lapses. A request that continues a held stream or a transaction, or that is a second copy, is never turned away. A seat is given back at each wait, and taken from a holder after 250 ms.
Nothing is stored, so a restore, a fail-over and an erasure meet only requests that have not committed. A lapsed token drops a queued statement like any other. A statement that holds a pass for memory never queues for a seat, so the two can't wait for each other.

**Limits that stayed.** We expected to delete the 2,048 requests of a database, and the write lock's own rule of 20 s. Both bound waits that use no CPU, which this design leaves alone on purpose.

## Measurements

The compute has one thread on one core. 50 databases get requests of about 12 ms in an open loop, and clients hang up after 5 s. The figure is the share of capacity that was answered in time, in the overload's second half.
937884c9 is a release build, and the others are debug builds. Each figure is one run, on 32 cores with a load average of 35 to 100. The core's own speed changed by a third between the measuring of capacity and the overload, which is why some shares pass 100%.

| | 937884c9 | the first version | with a shorter hint, and quicker estimates for each line | the last version |
| --- | --- | --- | --- | --- |
| queries, twice capacity | 0% | 91% | | 80% |
| inserts, twice | 14% | 91% | 45% | 108% |
| inserts, 1.2 times | | | 12%, while the core gave a third of its speed | |
| queries, ten times | | | 75% | 82% |
| inserts, ten times | | | 95% | 95% |
| inserts that got no answer, at twice | 1,716 | 382 | 784 | 0 |
| normal after a spike, with retries | not in 10 s | 4 s | 2 s | 2 s |

Each change's own gain, as far as the runs separate them:

- **A hint to retry after 0.5 s, not 1 s,** ended a spike in 2 s instead of 4. Two retries of each refused client had been most of the spike's tail.
- **Judging each database's line by itself** was a wrong guess. With 50 lines each turn takes 0.6 s, so a line needed up to 8 s to learn its pace, and had let in more than its clients would wait for. Using its last three turns showed no gain. Counting the writers in line as the compute's backlog left no insert unanswered.
- **Cancelled queries** were counted as served at first. A wave of hang-ups then made the queue seem quick, and let the next flood in. At ten times capacity, the p99 of answers in the last 5 s fell from 5.0 s to 0.75 s. The same version began to notice a flood in which nothing finishes, and the two weren't measured apart.
- **Seats** weren't measured without refusals.

**Moves.** At 1.4 times capacity, a second compute had 21 of the 50 databases at the check after 15 s, and every request was answered. Checks were 5 s apart. After a crash of one of two computes at 75%, it took 20 s from the restart. The moving database's queries skip the queue, a crowded compute waits longer for them, and the catalog moves half of a full compute's load in one round. These three were measured only together.

**A lone commit** takes 196,722 instructions in the simulator, within its budget of 198,000. It wasn't timed.

## What was still open

**A flood of statements of under a millisecond.** Queries of 0.75 ms at twice capacity were refused in their thousands, yet most answers came after more than 5 s. The refusals were quick, so the backlog wasn't in the executor's queue, which is watched. It is probably in each database's own queue for turns, where such a statement goes after every slice. That queue's wait should count too.

**[One team's cold queries](../../bugs/open/bug-cold-queries-slow-other-teams-wakes.md).** With the whole cluster on one core, another team's slowest wake took 4.0 s, against 3.1 s at 937884c9. One such wake used 0.2 ms of CPU in SQL. Its reads queued for 0.5 s in the page server, and then took 0.6 to 0.9 s from a store that answers within 0.3. So no order of statements on the compute can mend it. A limit on one team's prefetches in the page server, which shrinks while its tasks run late, hasn't been tried.

**[Starved writers](../../bugs/open/bug-writers-starve-with-too-little-cpu.md).** In that script 23 of 40 databases committed nothing in a minute, against 21 at 937884c9. Its databases outgrow the caches, so its statements mostly wait for pages, and that is no backlog here.

## The second reading

**Transactions escaped the gate.** `BEGIN` is short, so it passed every trial, and all that follows it must get in. A load made of interactive transactions was therefore never refused, and collapsed as before. Their writers didn't count as a backlog either, since the request that took the lock wasn't the one that used the CPU.

Now a request on trial is refused if it leaves a transaction open while its team has a long statement of some transaction under way. To refuse every `BEGIN` on trial would be simpler, but it would stop a team's short transactions beside its own flood of plain queries. A transaction's requests also add up to one turn at the lock.

The compute had one thread on one core, and 20 databases got twice its capacity for 20 s, with 5 s of patience. Each figure is one run of a debug build on a busy machine, and is the share of capacity that was answered in the second half.

| each client sends | before | after |
| --- | --- | --- |
| `BEGIN`, a query, `COMMIT` | 0%, with no refusal | 92%, with none unanswered |
| `BEGIN IMMEDIATE`, an insert, `COMMIT` | 46% and falling, with no refusal | 93%, with none unanswered |

**What held.** Under overload, the stored rows matched every answer for pipelines with several commits, scripts, batches, cursors, sockets, streams without a transaction, pushes and clients that hang up. That includes runs with two threads, a kill, a drain and a compute that joined, whose moves aborted no transaction. A flooded replica gave no wrong answer. Nothing was refused after pauses of 3 s, in a burst of 4 s of work, or beside eight long reports of the same team.

**Still open.** With 70 clients of 50 ms queries beside 58 that write, in closed loops, the estimated wait hovered near 2 s, and next to nothing was refused for 20 s. The slowest query took 26 s, and about 10 s in runs where refusals began at once. The likely cause is that writers need no seat and leave quickly, so their pace hides the queries' wait. No fix was tried.

**Tests.** The author loosened none: the old ones changed only to follow a new argument.

## Measured waits

Three of the open lines had one cause. The gate foretold a wait from the pace at which long statements left, and never looked at a wait itself.

| load | why the pace hid it |
| --- | --- |
| statements just under a millisecond | they never became members, and queued for their own database's turns |
| queries that wait for a page after each millisecond | each wait made them short again |
| queries of 50 ms beside a crowd of writers | the writers left quickly, and set the pace |

**The rule.** A fiber is *watched* once it has used a millisecond in all, has had to wait behind its own database, or was started late. A watch adds up the time for which the fiber was ready and didn't run, until it has had 20 ms of CPU. That includes the time from a page's arrival to the next turn, which it learns by standing in for the task's waker.
The worst report of the last half second, divided by the number of watched requests then, is a pace like the other, and the longer of the two waits counts. The thresholds are the same. If a team's short requests report such waits themselves, it gets no trials.

| choice | what was rejected, by argument alone |
| --- | --- |
| Keep the pace of departures beside it | Measured waits alone come late. At ten times capacity, the 3 s until the first refusal let in 27 s of work |
| Scale a report by the number of requests | Refusing while the last wait was long is a switch with a lag, and lets a flood in each time that it opens |
| The wait for each 20 ms | A request's whole wait would refuse a team for running a few long reports |
| The gate's clock of work, read from an atomic that ticks every 50 ms | The wall clock counts a stall, and reading it twice a slice costs more. Coarse ticks add up without bias |
| Take time spent waiting for the store off the sum | Otherwise 400 waits of 5 ms in a minute of cold reads look like a queue of 2 s |

A request that ends in its first slice touches none of this. Nothing is stored, and a request is still turned away only before it asks to commit.

**A hang-up** now also stops a query in a transaction, and a cursor's. The gateway gives that transaction up in any case. A stream that holds only temporary objects still runs on.

### Writers on trial

With inserts at five and ten times capacity, a quiet machine answered only 60% and 66% of capacity, though the core was busy with SQL throughout. The build before measured waits gave 70% at five times, so they weren't the cause.
A trial is paid for when it fails, and a writer's fails only at the front of its line, half a second later. Meanwhile every newcomer got a trial, and each then wasted a millisecond. A writer on trial is now refused before it joins a line whose last writers were mostly long.
In debug builds on a busy machine, five times capacity went from 65% and 60% to 74%, and ten times gave 91%. The capacity that those runs measured ranged from 60 to 87 a second, so the answers a second say more: 46 and 50 before, and 64 after.

## Every goal, measured

[The manual's table](../../../docs/performance.md#overload-and-partial-failures) has the figures. A release build without link-time optimization ran on 32 quiet cores, with up to seven clusters at once on cores of their own. It lacked the rule on writers on trial.

| row | load |
| --- | --- |
| overload | as above: 50 databases of one team, an open loop for 20 s, and the share answered in the second half |
| short statements | the same with queries of 0.7 ms, of which the compute did 1,357 a second |
| queries that wait for pages | each reads 40 scattered rows with under a millisecond of work between, from a cache of 8 MB |
| a new compute | 1.4 times capacity, and a crash of one of two at 75%. Both ended within the script's 60 s, but its times weren't kept, so the table has the earlier ones |
| cold queries | 300 databases of 285 MB each run a query of 300 scattered rows at once, while another team wakes ten a second |
| no catalog | an optimized build of 74f75974 on four busy cores. 300 databases commit every 45 s, and 60 read random rows. None of 10,089 requests failed |
| a silent compute, or zone | 18 nodes in three zones, and 300 databases that commit twice or once a second. Each was paused for 7 s, three times. No write failed |

With 70 clients of 50 ms queries beside 58 writers on 50 databases, refusals began within seconds. The slowest query took 6.9 s, and 2.5 s in the second half. Earlier runs of a like load had 10 to 26 s.

**Inserts, again.** An optimized build with the rule on writers on trial answered 90%, 84% and 82% of capacity at 2, 5 and 10 times it. Each is one run on four cores of a busy machine, whose capacity was 53 to 67 a second. At ten times, 391 of 12,116 inserts got no answer in 5 s.
A later build gave 64% at twice capacity, while a fault run shared the gateway's and the clients' cores. Once that had ended, it gave 90% and 80%. We take the sharing for the cause, and haven't shown that.
With that build a new compute ended an overload by the check at 15 s, as did one that came back from a crash.

**A long outage.** The episode `catalog-outages` now lasts a third of its run, and commits with a team's token. One run of 390 s at `--rate 20` had three outages of about 140 s, and every promise held.

**Two fault runs** had each failed once on a starved machine: the outage of the catalog, at an eviction, and going on after a power cut. Each passed three times here, on four cores that it shared with two other fault runs and the simulator, so their causes are still unknown. The eviction can't have waited for the episode's own outage, since one comes before it and the other after the heal.
