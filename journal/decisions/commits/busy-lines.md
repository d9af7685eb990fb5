# A thread for a busy line

**Problem.** [Cutting a commit's CPU](request-cost.md) by a third gave one busy database nothing on an idle machine: 1.02 times 3674eee for 256 clients' updates, and 1.03 for 16 clients' orders.

## Finding the limit

A throwaway build counted and timed the executor's tasks by kind, and each request's waits. It ran `writers --databases 1 --rows 100000 --seconds 1.6` on an idle 32-core AMD EPYC virtual machine, with `--profile optimized`.

| two runs each | 256 clients' updates | 16 clients' orders |
| --- | --- | --- |
| one request's turn in its [line](lines.md), µs | 31 and 40 | 108 and 95 |
| of that, the engine | 23 and 30 | 89 and 80 |
| the share of the time that the line was running | 97% | 88 and 83% |
| how often a second it ran out, and changed threads | under 4, and never | 175 and 413; 18 and 37 |
| a request's wait for the line, ms | 6.7 and 9.5 | 0.8 and 0.7 |
| its wait for the log | 0.7 | 0.7 |

The gateway, the log nodes and the load generator were not the limit, and hardly any request waited for the write lock. **The limit is the line's one thread.**

That thread is also slower than its instructions would say. Moving a cache line between two of this machine's cores takes about 80 ns, or 230 ns, by which two they are. A request's memory and its database's counters move for each commit.
A loaded machine hides this, since its threads seldom run at the same moment.

With 16 clients the line's thread also did the sending, a quarter of a profile's samples, and read no socket for up to 0.7 ms. So the clients went round as one train.

**The roofline** is one over the engine's time: 48,000 updates a second at the 21 µs that it took at best here, and 17,000 orders at 58 µs.

## Options

Each figure is one run, in commits a second. The later rows each add one thing to the third.

| | updates | orders |
| --- | --- | --- |
| before | 28,000, 29,700, 33,500 | 8,500, 8,900, 7,400 |
| records sent in lots | 29,800, 23,100 | 8,200, 8,900 |
| and a dedicated thread | 29,600, 30,700, 33,000 | 12,100, 11,600, 11,900 |
| parsing beside the line | 30,900 | 11,900 |
| parsing, the token check and the stream beside it | **40,900** | 12,700 |
| encoding the answer beside it | 33,100 | 13,300 |
| both of the last two | **41,400** | **12,700** |
| finishing answers in the line, as 3674eee did | 30,700 | 10,400 |
| handing over after 30 µs, or 150 in a crowd, and not 100 or 500 | 33,600 | 11,000 |
| the compute held to four cores | 32,700 | 11,700 |
| one thread in all | 23,800 | 7,400 |

- **Records in lots.** The task that sent records could find another due whenever it had sent the last, and then never waited for more. Each lot now has a task of its own. No gain showed by itself.
- **A dedicated thread.** A line that has run eight tasks without running out calls a second thread, which does all reading and sending. When the line runs out, its thread spins for the next task, so the database stays in one core's cache.
  That costs up to a core for each busy database. So it happens only where spinning is allowed, and never for a lone client or for many light databases.
- **Both ends beside the line.** While a line has such a thread, a request of under 16 KiB starts on another, and joins the line when its session is ready. After the engine it is handed back along with the patient tasks.
  Only 512 start early. The rest wait unparsed as before, or a crowd would pass the database's limit of requests.

**Wrong guesses.** We expected the line to be changing threads, or to be waiting for the log's round trips. With 256 clients it did neither. Earlier attempts had moved only the parsing, which gains nothing:
what matters is that the line's thread no longer touches the counters and tables that the other thread changes when a request ends.

**Not built.** One SQLite transaction for several requests would shorten the engine's part, but [not if each keeps its position](request-cost.md#why-there-is-no-group-commit).

## Result

Release builds on 32 idle cores, four runs each in turn, with one load generator for both. The first four rows are `versus --only tidewell --seconds 3`, and the rest `writers` for about 1.5 s. Every audit passed.

| | 3674eee | now | ratio of the medians |
| --- | --- | --- | --- |
| 256 clients' updates a second | 41,700, 22,500, 25,400, 33,900 | 36,200, 38,200, 44,100, 45,700 | 1.39 |
| 16 clients' orders | 9,400, 7,400, 7,100, 8,000 | 11,200, 11,200, 12,300, 12,400 | 1.53 |
| 16 clients' updates | 17,300, 12,400, 12,600, 13,400 | 13,700, 12,100, 14,500, 13,500 | 1.05 |
| one client's update, p50 in ms | 0.45, 0.84, 0.57, 0.53 | 0.58, 0.83, 0.57, 0.55 | 1.05 |
| 256 clients' updates again | 38,800, 23,500, 29,200, 30,800 | 37,800, 36,400, 34,100, 39,600 | 1.24 |
| 16 clients' orders again | 9,500, 7,200, 6,900, 7,900 | 11,800, 10,400, 15,300, 12,100 | 1.58 |
| 512 clients on 16 databases | 74,300, 58,200, 52,500, 70,500 | 74,200, 71,100, 77,700, 78,100 | 1.18 |

Orders pass their goal of 1.15 in every pair. **Updates miss their 1.4,** and the old build's best run beat two of the new one's: the host's speed varied by almost half between runs.

In the prototype the line's thread was still 98% busy, and the engine had 22 of its 24 µs. So the executor has under a tenth left to give. The engine's profile is flat, led by copying pages at 5% and by SQLite's search of a page at 4%.
Untried: a smaller page cache in SQLite, so that its buffers stay in the core's cache, and fewer takings of the log writer's lock, which the sending thread shares.

On a machine under a load of 60, three runs each gave medians of 15,900 updates against 18,300 before, and 3,100 orders against 3,200. The ranges overlap, but a hand-over probably costs more than it gives where cores are short.
