# One team's cold queries slow other teams' wakes (open)

The project's own runs found it. Beside 300 cold queries of one team, another's wakes had a p99 of 3.4 to 3.7 s on a busy machine.

**Cause.** Too little CPU. The same run at 539cc4a7 gave 559 ms on 32 cores at a load of 15. On four cores that builds also used, it gave 2.4 to 4.6 s in six runs. No query or wake failed.
The slow wakes came in the first five seconds. Their traces had about half of the time in waits for pages, and half outside any wait that is measured. The computes took half of the CPU, and the page servers a quarter.
Teams already [take turns](../../decisions/wakes/admission.md) at wakes, threads and the store. But the kernel shares cores among processes, and knows of no team.

**The attempt.** Late timers shrink a page server's window of reads only to 32 MiB, and a wake's work waits behind that much. We lowered that floor to 4 MiB, and ran both builds in turn on those four cores:

| floor | the neighbours' p99, s | the queries' median, s |
| --- | --- | --- |
| 32 MiB | 4.3, 4.2, 2.9 | 27, 18, 16 |
| 4 MiB | 6.5, 5.3, 4.7 | 58, 34, 15 |

It was worse, and wasn't kept. Fewer turns at waking for one team would shed the load sooner, but a team's 500 wakes a second need about 250 at once.

**The second attempt.** With [lanes](../../decisions/wakes/lanes.md), the quiet team's reads no longer queue for the window. On the test's one core, its slowest wake fell from 5.1, 5.2 and 6.8 s to 2.8 s in one run.
A floor of 4 MiB beside the lanes gave 3.4 s. The computes still took over half of the core, and the page servers a third. On eight quiet cores the p99 was 1.2 to 2.4 s, against 1.2 to 3.5.
What is left is probably the wait for a core, at each step of a wake. Pacing one team's scouts by the computes' lateness has not been tried.

**The third attempt.** A profile showed that scouts took most of the computes' CPU, at 440 ms for each query. Each made a pass every 3 ms, to find pages that only joined the page server's queue. A scout whose pass has waited 20 ms for the CPU now waits for half of its pages before the next.
With 100 queries on four busy cores, in debug builds, the computes' CPU fell from 35 to 12 s, and the queries' median from 21 to 14 s. Giving prefetches their team's turns on the compute's threads showed no gain, and neither did the usual priority for the threads that wake databases. Neither was kept.

| release build, 300 queries | the neighbours' p99, s | the queries' median, s |
| --- | --- | --- |
| eight quiet cores | 0.54, 0.65, 0.74 | 7.5, 7.3, 8.7 |
| four | 2.1, 2.4, 4.0 | 20, 14, 18 |

On four cores the queries' 20 GB of groups keep every core busy. The slow wakes come in the first seconds, and over half of each lies between the head's arrival and the first page that it asks for. Which of those steps waits has not been traced.

**The fourth attempt** [traced it](../../decisions/wakes/floods.md) to the page server's run queue and to huge pages. On four cores the p99 is now 0.63 to 0.91 s. With the whole cluster on one core, the slowest wake still takes 1.8 to 6.4 s.

**Test.** `known-issues/cold_queries_starve_wakes.py`, which depends on timing.
