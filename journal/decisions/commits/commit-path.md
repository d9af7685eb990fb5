# The commit path: wake-ups, not work

All figures are from `tidewell-load versus --seconds 2` on an idle 32-core AMD EPYC virtual machine, one run each unless said
otherwise. Runs of one build differed by up to a tenth, and PostgreSQL's by up to a quarter between machines.

**Problem.** The first whole version (b15338c) only matched PostgreSQL: 0.95 ms against 1.04 for one client, and 8,300 commits
a second against 8,500 for sixteen. At saturation a commit cost 211 µs of CPU, of which SQLite's own work was a few.

**How we knew.** On a busy machine a loopback round trip took 16 µs, and on the idle one 100 µs: waking a halted virtual core
costs about 50 µs. The profile was 61% kernel, led by task switches and wake-ups. Counting switches gave 26 for each commit of
a lone client. And two tokio workers for each process beat sixteen: 11,800 commits a second against 8,300. Tokio wakes another
worker whenever two tasks are ready, and each step here is far shorter than that wake-up.

**Options.**

| | 1 client, p50 ms | read, p50 ms | 16 clients, commits/s | for each core-second | 1,000 databases, commits/s | for each core-second |
| --- | --- | --- | --- | --- | --- | --- |
| tokio, 16 workers (b15338c) | 0.95 | 0.55 | 8,300 | 2,260 | 66,000 | 4,730 |
| tokio, 2 workers | 0.93 | 0.52 | 11,800 | 3,030 | | |
| tokio, 1 worker | 0.82 | 0.44 | 7,700 | 2,670 | | |
| own executor, rounds of 250 µs | 0.76 | 0.34 | 9,800 | 4,420 | 92,000 | 6,160 |
| the same, spinning | 0.45 | 0.17 | 13,200 | 4,000 | 93,000 | 5,880 |
| rounds of 1 ms | 0.75 | 0.36 | 11,200 | 5,670 | 60,000 | 7,910 |
| the same, spinning | 0.43 | 0.17 | 16,200 | 5,030 | 60,000 | 7,510 |
| the same, every log batch handed to the disk's thread | 0.75 | 0.17 | 16,800 | 2,830 | 60,000 | 7,500 |

The executor's rows are 657c724 with its constants changed.

- **Fewer tokio workers** fix nothing for one client, and cap a busy machine. A runtime for each core was not built: it would
  multiply the connections, and so shrink the batches, and a runaway query would hold up everything on its core.
- **An executor that calls for help only when behind.** One thread polls the sockets and runs what they made ready. It is about
  500 lines, on tokio's reactor and `async-task`. Only gateways, computes and log nodes use it.
- **Spinning.** Without it the floor is one sync and three round trips, 0.44 ms, which is already half of PostgreSQL's time. So
  a process polls for up to 500 µs instead of sleeping, but only after sixteen short waits in a row, and it stops when it finds
  that it shares its core. The price is real: one client that commits flat out keeps about 3.6 cores busy instead of 1.1, and
  sixteen get a ninth fewer commits for each core-second. A quiet process pays nothing. `--spin-us 0` turns it off.
- **Writing the log inline.** A batch of under 64 KiB, on a disk whose last sync took under 700 µs, is written by the thread
  that received it. That took a lone client from 0.75 to 0.43 ms. A read's confirmation can wait behind such a sync. Letting
  the disk's thread spin instead (e1cf4a3) would cost another core for each log node, and was removed without a quiet run.

**Found by reading the profile**, and measured only together with the rest:

- Each commit woke every request that waited for any commit, and the database's supervisor too. Waiters are now sorted by position.
- Writers queued for the lock inside their fibers, so each ran on a cold stack. They now queue first, and share one.
- A connection dropped its page cache above 128 KiB after every request, and copied it back under the write lock.

**Later changes, which gained less than hoped.** Flushing after 100 µs when few tasks are ready was meant to let the gateway, the
compute and the log overlap at sixteen clients. With it that row gave 12,000 to 16,800 commits a second, so no gain showed. Calling
for help at once when over 64 tasks are ready (1cdabd0) is a trade: 1,000 databases went from 60,000 commits a second to 79,000, and
from 7,500 for each core-second to 5,900, and 256 clients on one database fell from 35,600 to 29,600. It stays, since a storm's queue
should reach idle cores. These runs were on different machines and carried other changes too, so neither effect is isolated.

**Spinning on two cores** cost more than it gave: 6,300 commits a second for sixteen clients, against 8,800 without. Noticing a shared
core was not enough. It is now off by default below eight cores; nothing between 2 and 32 was measured.

**What was left.** The profile was flat, and mostly cache misses: the allocator led it, at under a tenth. The rates for 256 clients came to 34 µs
for each update and 75 µs for each order, which we took to be time under the write lock. [Lines](lines.md) came next, and replaced
the rule of 64 tasks.

**Wrong guess.** The design assumed that thread hand-offs would be avoided by writing everything as futures on one runtime.
The runtime itself made them.

**Not tried.** Sending to the third log node only every few milliseconds would save up to a third of the log's CPU, and would
give up the tail latency that waiting for any two of three buys.

## A loss that is not explained

Three separate quiet comparisons with a34308e found one busy database slower: by about 15% with 16 clients, and by 18 to 25% with 256. One client's p50 rose by 3 to 6%, and 256 clients on 500 databases lost 3%.

The loss lies between a34308e and 9ba5c5d. These are three runs each of `writers --databases 1 --clients 256 --seconds 2`, in turn, with folders in memory, while tests ran on the same machine:

| commit | thousands of commits a second | the compute's CPU for each, µs |
| --- | --- | --- |
| a34308e | 66, 68, 72 | 26 |
| 9ba5c5d | 37, 49, 54 | 40 |
| 926797b, with differences, replays, link health and detours | 45, 51, 52 | 38 |
| with statements' costs and teams' turns | 31, 47, 48 | 41 |
| 1a5ddb2, with request ids | 41, 45, 51 | 43 |

The later rows can't be told apart. The first guess was the new search for differences, and was wrong.

The compute's profile is flat. But in one run each, its busiest thread had 41% of the samples at a34308e and 27% at 9ba5c5d. So a database's [line](lines.md) may now change threads more often, and pay for cold memory.
A second such set gave medians of 56 thousand at a34308e, 43 at e76e8e1, and 40 to 42 at three commits after it. So the loss is in the 37 commits up to e76e8e1. Those that touch a commit's path
include a7a6d00, e5e246e and e76e8e1 itself. Bisecting them is the next step.

Counting instructions later showed both guesses to be wrong: the loss came in many small steps, mostly after e76e8e1. [The work around a commit](request-cost.md) takes it back.
