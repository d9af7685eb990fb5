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
