# Cold wakes on two cores

**Problem.** Two cores should hold a p99 of one second at 331 cold wakes a second, as 0.3.0's did, and the aim is 500. 0.4.0's held 258.

```sh
tidewell-load --tidewell BINARY --seed 1 --node-cores 0-1 \
    --up "--page-servers 1 --node-option page=--disk-cache-mb=2048 --node-option page=--disk-write-mb-s=2000" \
    capacity --streamed --sizes-mb 256 --population 6000 --start-rate 280 --trials 6 --seconds 4 --writers 20
```

All figures are from four cores of a 32-core Xeon virtual machine under a load of 35 to 70, with compilers on the same cores at idle priority, and the cluster's folders in memory. The generator didn't yet wait for quiet nodes, so the storms met the set-up's upkeep.

## The result

| release builds | wakes a second | CPU for a wake at 280 a second, ms | a calm wake: p99 in ms; requests; MB |
| --- | --- | --- | --- |
| 937884c9, which is 0.3.0 | 331, 306 | 5.3; 7.3, 5.4 | 526, 523; 6.9; 2.07 |
| 44b444fa, which is 0.4.0 | 237, 237 | 6.9, 7.1; 9.4, 6.9 | 500, 528; 6.9; 2.07 |
| 4e5b3c13, where [upkeep yields](upkeep.md) | 237, 306 | 6.1, 6.9; 6.1, 5.5 | 497, 516; 6.9; 2.07 |

Those two rounds ran in turn. Earlier, under less load, 937884c9 held 333 twice, and 44b444fa 331 once. So the noise here is as large as the differences.
On an EPYC machine, a release build in which upkeep yields held 256, 256 and 216, against 937884c9's 291, 304 and 235. Other clusters ran beside some of those. **So the goal is missed, by 8 to 16%.**
From 200 to 260 a second a wake now takes 6.0 to 7.5 ms, against 0.4.0's 7.8 to 9.7 and 0.3.0's 5.7 to 6.0. We didn't find what keeps it above 0.3.0's: the roles' shares are the same in both.

## What stands in the way

Both cores are 98% busy after a storm's first second, and few wakes wait at the gateway. So only CPU counts. A storm peaks at twice its mean, and two unhedged rounds of the store leave about 350 ms for queueing.
That allows a mean of three quarters of what the cores can finish: 4.5 ms a wake for 331, and 3 ms for 500.

These are shares of `perf`'s samples while the cores were full, in a build without link-time optimization.

| part | % | what it is |
| --- | --- | --- |
| writing to the tier | 11 | all that a wake has fetched, 1.2 MB unhedged. Nine points are the kernel's, for a tier in memory |
| receiving it | 7 | one copy, straight to its place |
| HTTP and signatures | 8 | five or six requests |
| checksums; expanding pages | 2; 2 | |
| the page server's rest | 25 | no function of ours has 1% |
| computes | 24 | as flat |
| catalog; gateway; log nodes | 9; 7; 5 | |

A wake is about 210 system calls, 28 packets between processes and 77 switches of thread, among a dozen processes. Each switch finds the caches cold.
**The limit** of this design is its bytes, its requests and its packets, which by those shares take about 2 ms here. So 500 needs fewer bytes, fewer processes, or two thirds less of a rest that has no peak.

A process's first storm also pays for fresh memory: 200 page faults a wake, and a tenth of the CPU. It missed at 280 in seven runs of eight, also on 0.3.0.

## Tried, and not kept

Two clusters ran at once on the same two cores, at 120 wakes a second each, with a throwaway switch on in one. Each is one pair.

| switch | ms a wake, off | on | verdict |
| --- | --- | --- | --- |
| none | 7.25 | 6.71 | the noise is 8% |
| tokio's and Raft's threads reuse freed blocks, as the executor's do | 7.52 | 7.15 | the allocator's misses are 2 to 3% of the profile, and it could keep 1.5 MB for each thread of a server with a small budget |
| huge pages on the page server | 7.02 | 7.38 | and p99 went from 742 to 1,550 ms |
| no thread preempts another | 7.66 | 7.12 | within the noise, and commits would wait |
| no watchdog, and one thread for Raft | 7.29 | 6.95 | within the noise, and both are needed |

**Fat link-time optimization with one unit of code** held 333 at 77bd94d8, and so did 937884c9 just after it. We had no thin build to run beside it. Its binary has 66 MB, where 44b444fa's has 99.
The build took 1,995 s of CPU against 2,528, but its last step is many minutes on one thread, with 4.8 GB. The profile stays as it is until a quiet machine shows a gain.

**Dropping the tier's writes while cores are short** wasn't built. It is the largest part, but mostly for a tier in memory. Awake databases and cold writers need those bytes, and they may be all that is left of a lost object.

**Wrong guesses.** We expected the gateway's least limit of 192 wakes to leave the cores idle. Over 500 ran at once. We also expected checksums, copies and the new checks of seals to show. Those checks come with the suspend, and not in the storm.

**A lead.** On loopback, a process's first handshake through a go-between starts its TLS library's random numbers, which takes tens of milliseconds on one thread. A late page server causes that in a first storm.

## The commit

The simulator counted 195,106 instructions for a commit. Apart from `memcpy` and the C library's allocator, no function has 3%. Most of what could go is calls that only a test build leaves in, and 4,400 are the counting client's own.
So nothing was changed. One run each of `writers --databases 300 --clients 300` and `versus --only tidewell --cases update1` put the builds in opposite orders, and so showed only the machine's load.

| | 937884c9 | 44b444fa | 77bd94d8, with fat optimization |
| --- | --- | --- | --- |
| commits for each core-second | 11,826 | 14,503 | 11,075 |
| a lone commit's median, ms | 0.364 | 0.581 | 0.350 |
