# One database's writers, back to back

**Problem.** With 256 clients one database committed 29,600 updates a second, level with PostgreSQL. That is 34 µs each, where the
engine alone takes 7.

**How we knew.** The compute had seven or more threads each a third busy, and its profile was flat: SQLite was under a tenth of it, and the
allocator's top function spent 95% of its time on one load from a free list. Held to one thread the same binary was faster, 17,000
a second against 11,700 on a busy machine. Every request was parsed on one core, waited at the write lock, ran on another and was
freed on a third, and all that it had built stayed allocated until the log answered.

**What was built.**

- The executor has *lines*. A database's requests are polled one at a time, before they are parsed, and as a rule by one thread. A line
  takes one place in the queue, so databases take turns. A request that only reads leaves the line once it is parsed.
- Woken tasks go to the front of their line. The first design ordered only the first poll. On paper, one writer that lost its core
  would then have sent all the rest to the lock's own queue, which a closed loop never lets drain.
- The answer is encoded at once, and the request and its results are freed while they are still in the cache.
- A thread calls for help by the time that the queue would take, not by its length. Two hundred acknowledgements are no backlog.
- Small cuts, measured only together: no system call for a short turn's CPU time, no copy of page 1 when only its counters
  changed, fewer looks at the clock, vector code for differences and base64, no compression below 2 KiB.
- A statement inside a write transaction no longer waits for a round of confirmation. Its snapshot was confirmed for `BEGIN`.

**Measuring was the hard part.** On a shared host one binary gave from 12,000 to 54,000 commits a second within half an hour, even on
cores that nothing else used. Idle machines came in two generations, which differ by about half. Only runs taken in turn mean anything.

**Options.** Each ran once for 1.5 s on an idle machine of the older kind, at 185e79e with the one thing changed. The first row ran twice, which shows the noise.

| commits a second | update, 16 clients | update, 256 | order, 16 | µs of CPU for each, 1,000 databases |
| --- | --- | --- | --- | --- |
| as built | 12,100 and 12,200 | 28,400 and 25,600 | 7,500 and 7,200 | 180 and 173 |
| jemalloc | 11,500 | 24,100 | 7,400 | 184 |
| tcmalloc | 12,900 | 27,300 | 7,400 | 184 |
| one thread | 13,600 | 26,700 | 6,800 | |
| only the first poll in line | 11,000 | 30,400 | 8,400 | |
| a line's thread does its own sending | 13,300 | 31,400 | 6,000 | |
| sending after 40 µs, not 100 | 13,300 | 27,300 | 8,000 | |
| after 250 µs | 12,300 | 23,600 | 7,700 | |
| help after 3 ms, not 0.7 | 12,900 | 29,500 | 6,500 | 175 |
| help at a backlog of 0.4 ms, not 1.5 | | | | 179, at 89,000 a second |
| at 6 ms, with rounds of 2 ms and sending after 1.5 | | | | 153, at 71,000 a second against 75,000 and 85,000 |

Only the last stands out from the noise. It was not taken: a light database would wait milliseconds behind a busy one.

**Wrong guesses.**

- That an allocator which reuses the last block freed would cure the misses. Neither did.
- That a second thread would always help. With sixteen orders in flight the line often runs out, the helper that is polling takes the
  next request, and the database changes cores. With help after 0.3 ms, the compute spent 145 µs on an order instead of 68 to 80, and
  was slower. So a thread with only a short line now polls the sockets itself. With 256 clients the helper does pay: 55,000 to 59,000
  a second against 46,000 to 50,000.
- That bulk loads would be faster out of line, with their parsing spread over threads. Four runs each gave 147 to 202 MB/s in line and
  133 to 202 out of it.
- That sending less often under a crowd would show in CPU. It gave 89 to 97 µs a commit against 93 to 100, and was dropped.

Whole-program optimization with one code unit was not measured: its build passed five minutes on 32 cores.

**What the limits on tenants cost.** The seats' semaphore is about 0.4% of a compute's time, and the whole executor 1 to 2%. A read on a new
connection with 30 tables took 166 µs against 93 before `LIKE` was guarded, though in a build without link-time optimization.

**What is left.** No part is large. Of one thread's time for an update, SQLite with its file takes about a third, JSON 9%, making the record 10%,
queueing it for three log nodes 9% and sending 6%. An order costs three to four times an update, since it changes about six pages and
its JSON has eight statements. PostgreSQL spreads that work over a core for each client. Untried: one message for a run of records, parsing on
a second core while the first executes, and profile-guided optimization.

**Result.** Against the first version, in turn on one machine, 256 clients went from 17,700 commits a second to 49,400, and the order from
6,700 to 18,700. That includes the same day's work on the gateway and the log. Twice PostgreSQL was reached for that order, and not for
the update (1.6 times) or for sixteen clients (1.7 and 1.4 times). PostgreSQL had a fairer set-up by then, so its figures differ from the earlier ones.
