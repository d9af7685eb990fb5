# Lanes: nothing fetched ahead delays an awaited read

**Problem.** At 8 GiB with 200 MB/s, a fully cold session collapsed. We traced every read of 24 sessions at 1.7 a second, on 0.3.0. Times are p50/p99 in ms, and each p99 of a session is the slowest.

| after an import | reads | MB | queued | body's time | hedged |
| --- | --- | --- | --- | --- | --- |
| a statement is blocked on it | 694 | 473 | 137/4,066 | 108/376 | 1% |
| scouts and guessed keys | 6,973 | 3,395 | 937/4,358 | 97/371 | 1% |
| guesses for a next page | 683 | 340 | 101/5,515 | 94/321 | 0% |
| warm-ups | 198 | 849 | 1/386 | 473/1,151 | 0% |

A first answer takes three rounds: the head, an index's group and the row's. Each paid for the others' bytes three times over.

1. It queued for the window, which prefetches kept full.
2. Its body queued on the wire. The window aimed at 85 ms of that, went back to 64 MiB at each pause, and didn't count warm-ups.
3. It lost its hedge, twice: to the scheduler for a full window, and to the store's client for late bodies.

## The design

- **Lanes.** Each counts only its own bytes and those of more urgent lanes. Reads of up to 24 KiB have one of their own, so an idle database's leaves never wait behind a cold one's groups.
- **A calm part.** A second, smaller window aims at 20 ms of queue, and keeps its size across pauses. Only awaited and small reads may go beyond it. It is at least an eighth of the window, so that a store with slow bodies starves no scan or checkpoint.
- **A team counts each other team only up to its own size.** That one rule replaced the test for a lone hog, and also covers two or three.
- **The client no longer stops hedges for late bodies.** It can't tell whose bytes made them late, and the scheduler can.
- **No hedge where it is futile.** A blocked read whose own database has prefetches in the queue goes once.

A restore, a fail-over, an erasure and a token do nothing to this: it holds no data, and a ticket ends with its caller. The budget of memory bounds awaited reads and prefetches together, and prefetches leave a quarter of it.

## What was tried

One run each, with several clusters at once on a machine at a load of 30 to 90.

| 8 GiB, 200 MB/s | import: first answer | first page | new user: first answer | first page | MB |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 1,097/1,549 | 9,986/13,246 | 1,136/1,715 | 3,738/7,881 | 179 |
| lanes and the calm part, with all guesses speculative | 740/1,245 | 5,001/7,975 | 610/1,152 | 4,026/5,784 | 153 |
| the same with a target of 8 ms, and without hot pages or the copy of the rest | 587/1,003 | 6,410/8,245 | 613/1,085 | 6,877/10,355 | 176 |
| 20 ms again, and the two rules for hedges | 682/932 | 5,784/7,754 | 672/943 | 5,079/6,390 | 155 |

With 8 ms nearly every blocked read was hedged, and those copies took a fifth of the link. That led to the rule on futile hedges.

Making every guess speculative left a new user's median worse than 0.3.0's, and with 1 GB/s gave 1,721/2,763 beside its 1,593/2,462. Guesses for a next page then took the warm-ups' room, and the sure guesses for this page lost their hedges.
So guesses from an earlier wake's playbook went back to the scouts' class. The commit "Keep prefetches and guesses from delaying the reads that statements wait for" has the design that lost, with a lane for guesses.

## The result

Three seeds, with the builds in turn on a quiet machine of 32 cores. Each run has 24 sessions of `tracker` and `market` at 8 GiB, fully cold, on the flat profile. The figures are each run's p99, which is its slowest.

| | 0.3.0 | now | goal |
| --- | --- | --- | --- |
| first answer after an import, 200 MB/s | 1,721, 1,976, 1,514 | 948, 724, 708 | 900: **missed** in one run |
| a new user's first answer | 1,661, 1,517, 2,111 | 800, 1,013, 805 | 900: **missed** in one run |
| first page after an import | 13,197, 11,682, 12,820 | 6,881, 6,472, 8,221 | 10,000 |
| a new user's first page | 9,388, 5,333, 9,486 | 8,569, 6,214, 8,397 | no worse: worse in one run |
| a new user's later pages | 3,439, 2,769, 5,571 | 6,124, 3,437, 5,513 | worse in two runs |
| a new user's first page, 1 GB/s | 1,989, 1,678, 1,825 | 1,671, 1,614, 1,979 | no worse: worse in one run |
| another team's wakes beside 300 cold queries, with everything on eight cores | 3,503, 1,158, 1,329 | 2,365, 1,225, 1,570 | 1,000: **missed** |

The last row is short of CPU, and [stays open](../../bugs/open/bug-cold-queries-slow-other-teams-wakes.md).

**The roofline.** A fully cold session needs about 100 MB of groups, so the storm's peak of 3.4 a second needs 340 MB/s. No order of reads gives a p99 of 3 s on 200. That takes fewer bytes, which is what [outlines](single-leaves.md) are for.
Fetching a group's slots first would make each level three rounds, and wasn't built. Three hedged rounds take 395/658 ms with no bytes at all.
