# Placing wakes, and refusing them

**Problem.** Any page server can load any database, so a storm needn't have a hot spot. To see what placement is worth, commit 628a917 chooses by
hash. Each storm is 4,000 cold wakes in 8 s on four page servers of one thread each, run once on an idle 32-core machine.

| storm | by hash: busiest over mean, wake p99 | by load: the same |
| --- | --- | --- |
| at random | 1.09, 1,502 ms | 1.00, 659 ms |
| databases that were all last on one server | 4.00, 2,234 ms | 1.44, 655 ms |
| one server has just joined | 1.09, 646 ms | 1.48, 642 ms |
| one server runs a twentieth of the time | 1.09, 7,418 ms | 1.41, 652 ms |

The random storm's 1,502 ms by hash is unexplained: it was the machine's first run, and its shares were even. Hash is *more* even beside a newcomer,
because it never tries to fill it.

**Wrong guesses.**

- *Limiting each server's recent wakes is enough for a newcomer.* It starts with none, so it took every wake until it had caught up: twice the mean.
  Raising any cold server to the mean made it worse elsewhere, since a slow server's invented heat raised everyone's limit. Only a node that has just
  joined is raised now, and to its hottest peer's heat.
- *A slow server shows in its count of wakes under way.* Most of a wake is the store's time, so that count hardly moved: it kept its full share, and
  p99 was 1.7 s. The leader already calls each page server for every wake, with the changed row. How long that takes is the signal.

**Overload.** The gateway first let a fixed 2,048 wakes run. At five times the capacity of a four-core cluster, wakes kept finishing, but awake databases
queued behind them for CPU. A limit driven by wakes' own times was set aside unmeasured: a warm wake takes 10 ms and a cold one 350, so a change of mix
would look like overload. The gateway now pings computes, and cuts the limit, to no less than 192, while the median ping takes over 3 ms.

| one run each, some commits apart | capacity, wakes a second | finished during the overload | writers' p50 / p99 |
| --- | --- | --- | --- |
| fixed limit (0099b72) | 1,028 | 855 | 40.5 / 224 ms |
| paced (5b71144) | 838 | 725 | 10.9 / 57 ms |

That trades 15 to 18% of a saturated cluster's wakes for commits four times as quick. It was kept, since awake databases come first. Their p50 is still three times
its usual 3.5 ms; the gateway shares those four cores and also has the refusals to make.

## Overload, again

The same four cores, with five times the capacity offered for 3 s. One run each, two at a time on neighbouring cores of a busy host, so only large
differences count.

| | capacity, wakes a second | writers' p50 / p99 | catalog's CPU |
| --- | --- | --- | --- |
| before, in two runs | 639, 599 | 12.1 / 144 ms, 7.0 / 82 ms | 64%, 73% |
| page servers at niceness 10, and at 19 | 650, 650 | 2.3 / 32 ms, 3.4 / 44 ms | |
| niceness 5, and stricter pacing once 512 wakes wait (712e812) | 375 | 3.1 / 41 ms | 36% |
| niceness 5 alone (2149aad) | 579 | 3.6 / 32 ms | 57% |

A commit whose pages are cached never waits for a page server, which takes the most CPU in a storm, and making it give way cost no wakes. The stricter pacing allowed a ping 0.7 ms
of delay, not 3. It cost a third of the wakes and bought nothing, and was removed. The p99 is still several times its usual 3 to 5 ms. Computes open databases on the
threads that run commits, and a flood starts at a limit of 768; neither was shown to be the cause. The last two rows also spare a queued wake the catalog's round of confirmation, and
count a ping's delay from the quickest seen, since a 2 ms network would otherwise have used up most of the 3 ms.

[Admission](admission.md) has since replaced the queue's bounds and the stricter pacing.

## A slow server, again

On a slower host the storm beside a stuttering page server had a p99 of 3.5 to 4 s, in the code that had given 652 ms. A wake on that server takes seconds, so
one wake in a hundred decides it. With 2,400 wakes:

| change, each added to the last | wake p99 |
| --- | --- |
| none (b2d1a8a) | 3,951 ms |
| a lagging node is called twice a second, and not just forgiven by time | 4,833 ms |
| slow is twice the quickest's lag, not four times | 3,228 ms |
| a backlog on the others sends it nothing | 3,863 ms |
| each sample of lag is weighed by its length (c45a62f) | 563 ms |

The first three were wrong guesses about the cause, though they were kept. In its 10 ms of running, the server could answer a run of calls at once, and each counted as much
as the 190 ms wait before them. So it looked quick at the start of every stall, and was the emptiest.

**The last overload run was worse.** At 24fdd32, once, on another machine, the writers' p50 / p99 was 5.7 / 155 ms, and the worst second finished 277 wakes against a mean of 705. [Tracing it](commits-beside-wakes.md) found the cause in the compute's queue.

## On a busy host, the slow server is still a hot spot

At f078e31 the storm beside a stuttering page server had a p99 of 511 to 520 ms in three runs on an idle machine. On 12 cores of a busy one it had 4,188, 514, 513 and 3,860 ms, and ee53e23, run in turn with the last three, had 517, 4,485 and 525.
So weighing the samples made that failure rarer and did not end it. The plain storm was slow there too, 1.4 to 3.3 s against 2.5 to 4.3 at ee53e23, and the busiest server reached 1.85 times the mean.
Our guess is that when every server lags, the slow one no longer stands out. It was not traced.

| four runs on those 12 cores | busiest over the mean | wake p99, ms |
| --- | --- | --- |
| at random | 1.19 to 1.58 | 1,446 to 3,338 |
| all last on one page server | 1.38 to 1.85 | 1,565 to 2,535 |
| one has just joined | 1.47 to 1.58 | 510 to 990 |
| one runs a twentieth of the time | 1.38 to 1.53 | 513 and 514 in two runs; 3,860 and 4,188 in the others |
| the kills | | 746 to 2,613 |
