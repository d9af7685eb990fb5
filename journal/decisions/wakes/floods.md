# A flood of reads runs apart, on small pages

**Problem.** On four cores, another team's wakes took 2 to 4 s beside 300 cold queries. [Three attempts](../../bugs/open/bug-cold-queries-slow-other-teams-wakes.md) had left it so.

## Where the time went

300 databases of 285 MB each run a query of 300 scattered rows, while another team wakes ten a second. The whole cluster and its store share four cores. We read the slow wakes' traces and each thread's scheduling counters, took a profile, and timed a page server's `/metrics` as a probe of its run queue.

| | |
| --- | --- |
| the limit | two rounds of the store, which take 100 to 600 ms. A wake uses under 1 ms of CPU in SQL |
| the typical wake | 600 to 800 ms |
| the slowest 1% | 1.6 to 2.8 s, in the two seconds in which scouts ask for tens of thousands of pages |
| in one of 2.8 s | no read queued for over 53 ms, and the store took 0.4 s. The first read began only after 2.1 s |
| the page server's run queue | up to 370 ms. Tokio serves tasks as they come, and by our reading a wake passes through it about a dozen times |
| all nodes' CPU | half was the page servers'. 35 to 45% went to the kernel's clearing of fresh huge pages |

So teams took turns at the store, and not at the page server's threads.

## The design

- **A flood runs apart.** While a team has over 256 reads waiting for the store, its calls for pages and its transfers run on the threads that fills use. Those give way to others, and teams take turns on them. A lock holder's reads stay where they were, since [nice threads have starved writers before](../commits/starvation.md#the-second-round).
- **A page server takes no huge pages.** With the flood gone from tokio's threads, they still stalled for up to 300 ms, and the watchdog added some 20 threads for those that it found stuck. Both ended with huge pages off. Small budgets already had them off.

It holds no data, and changes only where a task runs. So a restore, a fail-over, an erasure, a token and a budget do nothing to it.

## What each gains

Each figure is the slowest of about 90 wakes in the flood's first 9 s, in ms, in one run on a busy machine.

| | huge pages | none in page servers | none in any node |
| --- | --- | --- | --- |
| before | 2,812, 1,589, 2,180 | | 2,597 |
| before, with the wakes' threads not nice | 2,768 | | |
| before, with one thread for each compute | 3,615 | | |
| only the flood's calls apart, and not its transfers | 2,727 | | |
| the flood apart | 1,474 | 1,053 | |
| the same, with fetches taking their team's turns on the compute | 1,514, 1,000, 1,803 | 1,002, 743 | 603 |

Neither change is enough alone. The compute's turns showed no gain, for the second time, and weren't kept. Computes keep their huge pages, since we didn't measure what commits would lose.
The page servers' CPU for each of the flood's reads fell from about 3 ms to 1.3. Fresh memory is unusually slow on this virtual machine, so others may gain less.

## The result

| whole floods, on four cores of a busy machine | the other team's p99, ms | its slowest | the queries' median, s |
| --- | --- | --- | --- |
| before, one run | 1,699 | 2,217 | 35 |
| now | 645, 914, 633 | 782, 1,173, 755 | 47, 48, 35 |

The flood itself was slower in two runs of three. The machine's load changed between them, so we don't know how much of that is the price. A storm's CPU for each wake wasn't measured without huge pages.

**What stands in the way.** With 60 queries and every node on one core, the slowest wake took 1.8 and 4.2 s, in turn with 12.0 and 5.7 s before. Three more runs beside other tests took 4.2 to 6.4 s. That case has not been traced, and its test still shows it.
