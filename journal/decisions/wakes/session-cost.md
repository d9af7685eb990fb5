# What a session costs

**Problem.** At a34308e a client session was said to take 300 ms of CPU on four cores and 670 on 32, idle nodes included. It is about 50 requests, and SQLite's real runs of them are a tenth of the compute's part.

**How we knew.** `perf record -g` on every role during `sessions`, on a build with frame pointers.

| role | share | where it went |
| --- | --- | --- |
| page server | half | receiving over 100 MB from the store, and the memory for it: about 1 ms for each MB. Serving pages was under a fifth |
| compute | a third | scouts 38%, system calls and wake-ups 25%, the real statements 10% |
| gateway, log nodes | 7% | one wake-up for each message, and a confirmation for each request |
| idling and the writers | 10 to 20% | mostly the catalog's heartbeats, charged to a few sessions a second |

## Four cores and 32

CPU in ms for a returning user's session, idle nodes included. `sessions --databases 36 --days 1 --scan-share 0 --pause 0.5`, on an idle 32-core EPYC virtual machine with five clusters side by side. Release without LTO, three runs each.
The second column has the first version of hot sets, as well as the changes below.

| nodes on | a34308e | then |
| --- | --- | --- |
| four cores | 355, 321, 387 | 216, 222, 240 |
| any of 32 | 528, 432, 516 | 332, 311, 336 |
| any of 32, with two threads each | 541, 412, 505 | 296, 297, 312 |

We guessed that threads were the cause, since each has its own heap and tokio wakes idle ones. They are a tenth at most. The rest comes with the spread itself, in every role alike: the gateway and the log nodes, which work on one thread, also cost 40 to 50% more.
A session is thousands of short steps, and we take it that each then starts on a core that was asleep and has other things in its cache. The nodes on 32 cores also shared them with the other clusters.
Nodes were not made to pin themselves, since `up` puts 13 on one machine and a deployment doesn't.

So the goal of under 300 is met on four cores and missed by a tenth on 32. The first wake after an import misses it on both: 352, 311 and 346 on four cores, against 493, 395 and 426. What is left follows the bytes, and the scouts that run while they come.

## What each change gains

The compute's CPU in ms for a session, on four cores, with a throwaway switch for each.

| | after an import | returning | its first page, p50 ms |
| --- | --- | --- | --- |
| all on | 102, 93, 100 | 61, 62, 66 | 310, 316, 301 |
| all off, and no [shared connections](shared-connections.md) | 115, 103, 107 | 65, 60, 72 | 323, 307, 317 |
| a pass for every row that arrives | 117, 97, 104 | 62, 59, 76 | 321, 295, 305 |
| timers on the runtime | 105, 91, 105 | 61, 62, 65 | 293, 302, 332 |
| a scout only after 2 ms | 100, 87, 101 | 56, 62, 64 | 296, 292, 301 |

Together they save under a tenth of the compute, and each alone is within the noise. Most of the fall since a34308e is the hot set's.

- **Fewer passes.** After a pass that finds nothing, the next waits for twice as many of a table's leaves, and any other page ends the wait. We expected this to halve the scouts' cost, and their share of the profile didn't move.
- **The executor's own timers.** A missed page set a 2 ms timer on the runtime, which woke one of its threads twice. Those threads fell from 6.5% of the compute's profile to 2.9%.
- **An earlier scout.** A reader's fourth miss calls it. On a simulated clock, 30 lookups of over 60 pages then take under 16 calls' time. On loopback it made the first page no quicker. It stays for page servers that are further away, and [writers](../../../docs/sql.md#cold-statements) use the same count.
- **Made-up pages' parents** are now found by number. Hashing children was 6.5% of the compute. That came after these runs, and hasn't been timed.

Not built: asking two log nodes for a confirmation instead of three, which would save about 3 ms of a session and make each read wait for the slower of the two.
