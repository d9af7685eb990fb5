# One scheduler for the store's reads

**Problem.** A lone cold read was at the store's limit, and the same path collapsed under pressure. At a34308e:

- After 25 s at half the bandwidth, wakes fell from 40 a second to none and stayed there. A read's transfer belonged to its caller's future, so each of three nested time-outs threw bytes away, and the retry asked for them again.
- For the same reason a store that took 4.1 s failed every wake.
- One team's 300 cold queries took another's wake p99 to 17 s and a page server to 3.9 GiB. Every limit was first come, first served, and counted requests or one snapshot's bytes.

## The design, and what was weighed

**Where the queue should be.** Priorities mean nothing while the queue is on the wire, so the bytes in flight must follow the link, which may carry 8 MB/s or 1 GB/s. Only the last of these was built.

| signal for the window | why not, or why |
| --- | --- |
| a fixed number of bytes | 96 MiB is 12 s of a slow link, and a tenth of a second of a fast one |
| a read's whole time | Most of it is the store's, and varies sixfold by itself. A store that takes 4 s would look like a full link |
| the time of its body alone | Chosen. It grows only when transfers share something: the link, or a core |

The first rule took half of a late transfer's bytes off the window. In a model of a link that falls from 1 GB/s to 8 MB/s, reads still queued for 10 s after 40 s. Taking off the late share of each transfer, `(delay - target) / (delay + 150 ms)`, sheds a standing queue in one round trip.
One late body at most halves a window that isn't in use, and an empty window returns to 64 MiB. Without those two, one stall of an idle server would leave it at 1 MiB when the next burst came.

**Team first, or class first.** With class first, a team whose statements are all blocked would starve its neighbours' prefetches, and a wake through an index would take three rounds. So teams come first.
Turns are counted in bytes, since a checkpoint reads 8 MiB at a time and a wake 200 KB. Classes have weights and not strict order, because a checkpoint's reads free the log that writers wait for.

**Streaming.** A compute used to cut its prefetches into runs of neighbouring pages, so that none waited for another's store request: 300 scattered rows were 300 calls, each with its own retries and timers.
We considered a long poll, which answers with the pages that are ready and is asked again for the rest. It needs no change to the transport, but it is quadratic in a large request. A call now has a stream of replies.
A page that a statement waits for is asked for again by itself. That costs one message, promotes the transfer, and lets prefetches be simple: they are never repeated.

**Refusing.** Only a wake is refused, and only before its head is fetched, so no byte is wasted. The test is the bytes ahead of it under fair queueing, measured in windows. A bound on the age of the oldest waiter would act too late: at five times capacity the queue
holds five seconds by the time that its head is one second old. A burst may queue for longer than lasting overload may, as in CoDel, since libSQL's clients don't retry. The refusal has since [moved to the gateway](admission.md).

## What it replaced

| deleted | its job is now |
| --- | --- |
| the doorway, which queued large heads and polled for their readers | the window and admission |
| 96 MiB in flight for each snapshot | the window |
| 4,096 foreground requests | the window, with 32 KiB charged for each |
| 16,384 calls under way, then refusal of everyone's | a count of pages under way, which slows large requests and refuses none |
| the cache's loan to records | one budget |
| runs of neighbouring pages on the compute | streaming |

The limit of 16 unawaited loads stays. What those cost is CPU and reads of the log, which the scheduler doesn't see.

## First measurements

Debug builds, once each, on a machine at twice its cores' load, with the store's client as it was at a34308e. So this is the scheduler's gain by itself. The figures for a34308e are from the report of the fault.

| | a34308e | with the scheduler |
| --- | --- | --- |
| 40 wakes a second on a link of 16 MB/s, during 25 s at 8 MB/s | fall to none | 22.7 a second, on 7.9 MB/s; the rest are refused |
| 10 to 20 s after it | none | 40.0 a second, p99 687 ms |
| wakes that fail on a store that takes 4.1 s | all | none |
| a page server beside 300 cold queries | 3.9 GiB | 1.5 GiB |
| a neighbour's wake p99 there | 17 s | 3.7 s |

## The window switched the hedges off

Every figure above is of overload. The first ordinary storm on the merged code (7,500 wakes of 1 GiB databases in 15 s, bb931a6, a quiet machine, three runs in turn) was worse than a34308e:

| | a34308e | bb931a6 |
| --- | --- | --- |
| p50 by key, ms | 303, 303, 303 | 365, 415, 389 |
| p99 by key | 506, 510, 520 | 671, 4,620, 1,385 |
| p99 by index | 534, 528, 527 | 734, 6,443, 3,375 |
| requests a wake | about 9 | about 5.6 |
| CPU a wake, ms | 8.3, 8.8, 8.9 | 3.8, 4.5, 4.1 |

The count of requests gave the first cause away: few reads were hedged. A read is hedged while the window is half empty, and the window could grow only to twice what was in flight. So above 32 MiB it sat on that very edge.
Part of the halved CPU was therefore hedges that weren't sent.

That didn't explain seconds. Sampling a page server's gauges showed reads waiting with 98 MB in flight and a window of 246. The limit was memory: at the peak the process fills its budget, and transfers were
squeezed towards their floor of 59 MiB, which is less than that storm needs.

One run each, without link-time optimization, on the development machine:

| p50 / p99 ms | by key | by index | requests, MB a wake |
| --- | --- | --- | --- |
| bb931a6, beside a build | 360 / 612 | 417 / 755 | 5.2, 1.3 |
| the window may grow to four times its use | 297 / 606 | 342 / 1,082 | 8.3, 2.2 |
| the same, again | 336 / 3,635 | 375 / 5,177 | 8.5, 2.3 |
| and the floor is 117 MiB (3c7c305) | 293 / 511 | 336 / 564 | 8.3, 2.2 |

The floor wasn't tried alone. Overload, the neighbour's wakes and peak memory were measured before these two changes.

Three runs of each in turn, on a quiet machine and without link-time optimization, agree:

| | bb931a6 | 3c7c305 |
| --- | --- | --- |
| p99 by key, ms | 4,141, 5,349, 2,908 | 517, 513, 504 |
| p99 by index | 5,935, 7,528, 5,267 | 550, 541, 546 |
| CPU a wake, ms | 6.5, 4.7, 4.6 | 5.7, 4.6, 5.2 |
| MB a wake | 1.4 | 2.2 |

By index that is still 18 ms behind a34308e. A hedge's loser is now received to keep its connection, which is why a wake reads 2.2 MB where it read 1.2.

## Capacity and overload, at bb931a6

The nodes had four cores, and the two commits ran in turn three times.

| | a34308e | bb931a6 |
| --- | --- | --- |
| highest rate with a p99 of 1 s (1 GiB, first run) | 333 | 657 |
| wakes finished a second (16 MB) | 942, 1,039, 1,027 | 1,677, 1,617, 1,553 |
| share of that finished at five times the load | 99%, 71%, 76% | 110%, 88%, 105% |
| seconds until normal | over 8 | 1, 0, 0 |
| writers' p99 in the flood, ms | 20, 35, 23 | 25, 55, 38 |

The second and third searches for the highest rate are void. They reused a folder, which spoilt the sample of idle CPU, and both commits stopped at 272 without a miss.

## What filled the budget

Nothing did. We sampled a page server each second during that storm, in MiB:

| second | resident | cache | records | in flight |
| --- | --- | --- | --- | --- |
| 5 | 1,197 | 767 | 122 | 47 |
| 6 | 1,231 | 334 | 127 | 73 |
| 10 to 12 | 1,231 | 189 | 155 | 40 to 102 |
| after the storm | 1,151 | 0 | 115 | 0 |

The allocator keeps freed memory, and was made to return it only above 1,232 MiB. Just under that, the cache was told to shrink by a step, and what it freed was then measured as memory that nobody owned. So it shrank again 20 ms later, down to its floor, and the transfers followed.

**Wrong guess.** We first suspected the allocator's 4 MiB pages for each size and thread. They are off in this build of it.

The unowned rest may now grow only by as much as the process does, and memory is returned only halfway into the free eighth. In the same storm the cache then stayed between 620 and 710 MiB, with 1,252 to 1,274 resident. That run was on a far busier machine, with half the rate of wakes.

## One window

Whether a read could start went by the lesser of the link's window and the memory, but whether it could be hedged went by the link's alone, and the factor of two stood in two files. One size now answers both, and also what is spare for speculation.

Speculative bytes count only against each other. Counted like the rest they would fill the half of the window that hedges need. The window also keeps a size that the link has carried: it used to fall back to 64 MiB at each pause, which would have cost every large warm-up a round or two.

## The figures after these changes

Single runs at d3c96f5 and a34308e, without link-time optimization, on 24 cores of a machine whose other 8 were importing 50 GiB. Both commits took about 40% more CPU there than on an idle one, so compare only within a row.

| | a34308e | now | goal |
| --- | --- | --- | --- |
| the storm's p99 by key, by index, ms | 515, 524 | 508, 528 | 510, 533 |
| CPU a wake, ms | 12.3 | 7.4 | half: **missed** |
| the page server's part | 5.8 | 4.4 | |
| MB a wake | 1.22 | 2.22 | |
| highest rate with a p99 of 1 s, on four cores | 304 | 471 | twice: **missed** |
| a neighbour's p99 beside 300 cold queries, of 122 wakes | | 1,185, with a p50 of 340 | 1,000: **missed** |
| a page server's peak there, MiB | | 1,340 | 1,408 |
| a cold scan of `shop`, `sensors`, `chat` and `wiki`, MB/s | | 222, 168, 107, 125 | 300: **missed** |

What is left, as far as profiles on a busy machine show it:

- **A wake on the page server** is a fifth the kernel clearing new memory while the cache first fills, a tenth copying from sockets, and a tenth waking threads. The rest is flat. With 3 threads in place of 16 it took 3.9 ms and not 4.4, with p99s of 502 and 522. So the executor that adds threads only when it falls behind should help here too. That was not built.
- **The second megabyte** is the hedges' losers. Cutting them off [costs more](store-client.md#cpu) than receiving them, and only smaller groups would shrink both.
- **A scan** costs the page server 22 µs a page, and the compute 11 to 20. Up to half of the compute's is the kernel clearing memory for a cache that the scan floods. Keeping a long scan's leaves out of that cache is the next thing to try.
  Starting the read-ahead on the way down saved a round (4.6 s to 4.1 or less, on a store that takes one second). Doubling the first window gained nothing (211 and 160 MB/s). Three times the leaves ahead gave 264 and 162, which one run can't tell from noise.
