# Admitting wakes in one place

**Problem.** Four mechanisms limited wakes, and none knew of another. The gateway queued up to 8,192 for 10 s, and [paced](hot-spots.md) them by pings under two rules. It couldn't see a full link.
A compute refused beyond 4,096 starts. A page server refused a wake whose team's [reads stood in line](read-scheduler.md), but by then the catalog and three log nodes had done their work for it.

## The design

The gateway is the only place where a refusal costs nothing, so it decides alone, and page servers tell it what they can take.

| how the gateway could learn of a full link | why not, or why |
| --- | --- |
| from page servers' refusals | Each is a wake's whole cost but its bytes. Not built |
| from each wake's wait in the scheduler, sent back with its answer | The news comes as late as the wake does. Not built |
| a gate that page servers open and close | An open gate lets in hundreds, which is 16 s of an 8 MB/s link. Not built |
| a count of wakes, asked for ten times a second | Chosen. It is for each team, so one's backlog holds back only that team |

A wake is refused as it arrives, by the time that its line would take. The first version allowed 3 s throughout. On a link that is 85% used, wakes then still took 2 s at the median, 20 s after an overload.
A short line for everyone would refuse a script with 2,000 threads, which never makes the line any longer. So the line is cut to 0.5 s only for a team that has just been refused.

| deleted | its job is now |
| --- | --- |
| the page server's refusal, with its two bounds and its exceptions for heads that are cached or on their way | the room that it reports |
| the compute's limit of 4,096 starts | the gateway's turns, and the limit on awake databases |
| stricter pacing while 2,048 wakes wait | nothing: the queue is kept short |

## A neighbour beside 300 cold queries

Its wake p99 was 8.2 s, on a machine with ten times its cores' load.

**Wrong guess: that the queries held the gateway's turns.** With 300, nothing waited there. With more than 384 it would, so a team with less than an even share of the turns now passes the limit.

Stamps on the neighbour's wakes found the time in the page server. A read took 400 ms longer than the store did, and a page up to 4.6 s, while bodies took no time at all.
A server that is short of CPU finds each body whole in its socket. So the window grew to 234 MiB, and every task queued behind that much work. The window now also shrinks while timers fire late, down to 32 MiB.

Two smaller changes went with it. Teams take turns on a compute's threads for wakes, where each of a wake's slices had waited behind hundreds of scouts. A team also keeps its hedges while the window is full of one other team's reads.

## Memory

Under that load the cache and transfers held 1,003 MiB at most, and the process reached from 1,144 to 1,558. The rest is tasks, sockets, replies, and what the allocator keeps for 40 s [on purpose](joins.md).
Counting each would never be complete, and returning memory at once costs a storm its tail. So a thread reads the resident size, and the uncounted rest becomes one more share of the budget.
The allocator is made to give memory back only above seven eighths of the budget. With a budget of 512 MiB the peak was 457.

## Measurements

Release builds without LTO, once each, on 26 cores of a machine with a load average of 250 to 350. Only large differences count.

| beside 300 cold queries | a neighbour's wake p99 |
| --- | --- |
| with the scheduler alone | 8.2 s |
| with admission, teams' turns on the compute, and hedges | 10.7 s; 3.1 s with a budget that holds the window to 85 MiB |
| with late timers shrinking the window too | 1.4 s |

So on that machine the window was the whole gain, and the two smaller changes showed none by themselves. With 1,000 queries the p99 was 2.7 s, and 518 of the queries failed.

| five times capacity for 6 s, nodes on two cores | a34308e | now |
| --- | --- | --- |
| finished while it lasted, over the capacity measured just before | 29% | 151% (the machine's load changed) |
| seconds until waits are normal | over 8 | 2 |
| a refusal's p50 / p99 | none came | 6 / 44 ms |
| writers' p50 / p99 | 4.2 / 36 ms | 5.0 / 37 ms |

On four cores it was less clear. The load changed between measuring the capacity and the flood, so these runs don't show whether 90% finishes.

| two runs each | finished while it lasted | seconds until normal | refusals' p99 | writers' p99, ms |
| --- | --- | --- | --- | --- |
| a34308e | 77%, 60% | over 8 | 10 s | 31, 368 |
| with admission | 51%, 77% | over 8, 3 | 70, 43 ms | 59, 90 |
| and no more turns while reads stand in line | 51%, 75% | 5, 3 | 50, 46 ms | 62, 115 |

Without the last change the limit once grew to 2,048, since page servers that are short of CPU slow no ping. With it, it stayed under 450 in the run that was watched.
What remains is the flood's first second, which is queued whole: 3,400 wakes there, or 8 s of work. Wakes that arrive while it drains are refused, and their hint is about 12 s.
Stricter pacing in a flood had been worth a lower p99 for writers on an idle machine, and its removal has not been measured on one.

With 120 wakes a second on a link that fell to 8 MB/s for 15 s, the link carried 7.9 MB/s and 23 wakes a second. In the 10 s after it, 118 a second finished, with a median of 419 ms.

## A flood's first second

A line's first second used to be exempt from refusal, so a flood left up to 8 s of work in it. The line's pace can't be measured sooner, since the first wakes take 300 ms to end, and a guess that is too low would refuse a script's burst.
So only the first 250 ms are exempt now. For the rest of that second the line is held to 2,400 wakes, which a small cluster finishes in 3 s.
In the test's model, at nine times the capacity, the first refusal comes within 400 ms and not after a second, and nobody waits 3 s. Eight seconds' work that arrives within 100 ms is still served.
