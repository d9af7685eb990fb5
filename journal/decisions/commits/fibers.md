# SQLite on fibers

**Problem.** SQLite reads pages and takes locks through synchronous callbacks. Here a read can last 300 ms and a lock wait
30 s, thousands at once, while a warm statement takes a few microseconds.

**Options.** Only the last was built.

1. A thread for each running statement. Every warm request pays two hand-offs, and a storm needs thousands of threads.
2. Fail the read, fetch, and run the statement again. An I/O error rolls back the open transaction, so it works only for
   autocommit statements, and a scan would start over at each miss.
3. Stackful coroutines, polled as futures. A warm statement stays on its thread, and a wait parks a stack.

**Result.** `cargo run --release -p tidewell-engine --example statements`, one thread, a host in memory, on a busy 32-core
machine, with a new stream for each request: 3.8 µs for a read by key, 6.8 µs for a one-row UPDATE, 17.6 µs for five statements
in a transaction, and 93 µs on a new connection with 30 tables. The database then held 167 KiB.

**What it took.**

- A fiber wakes on any thread, so no global mutex may be held across a wait. Memory statistics and the shared page pool are
  turned off before `main`, because SQLite ignores the setting once any crate has used it. `randomblob()` holds the mutex that
  each journal header needs, so it was replaced.
- C frames can't be unwound. Dropping a future runs its fiber to the end with every wait failing.
- A stack overflow would end every tenant's process. SQLite allocates as it recurses, so the allocator, which already counts
  memory for each database, also refuses once the stack is 4 MiB deep.

**What went wrong.** A test drops a request after each number of polls and then sends one more INSERT, which must fail. It
didn't. The cancellation aborted the transaction, and then the rest of the cancelled request ran on: its `COMMIT` ended the
aborted state, as a client's would. My first fix, for a cancellation that lands in the `COMMIT` itself, was right but wasn't
this bug.

**A wrong guess.** I took the progress handler to be enough for fairness and for the time limit. It runs between instructions,
and `instr`, `replace`, `trim`, `unhex` and `LIKE` each take the product of two lengths within one. The first four now have
versions in bounded time, tested against SQLite's own. `LIKE` can't be replaced without losing its use of indexes, so its
pattern is limited, and a fiber that allocates a large value first hands its thread's other tasks to another thread. A `LIKE`
inside a CHECK or a generated column escapes the lower threshold, since the authorizer never sees it.

**A second wrong guess: that the slow calls could be listed.** With 20,000 keys `json_patch` took 4.5 s, an FTS5 snippet of a 40 KB
text 4.8 s, a phrase query 2.8 s and parsing 40,000 common tables 2.2 s, each four times what half the input took. None allocates
1 MiB at once, and none can be replaced from outside SQLite. So the harm is contained instead. The executor's watchdog stands
another thread in for any that it finds inside one task for 20 ms. And each turn of a fiber takes one of its database's seats, which
caps the threads that one database can hold. The seats also cure a simpler fault: every statement of a flood of endless queries
had its own place in the run queue, ahead of the neighbours. Preempting with a signal was considered and not built: it could
share a thread, but not end the call without leaking the connection and its lock.

**Bounding two of them after all.** A replaced `LIKE` loses its indexes only because the planner wants a flag in the function's private
definition. The engine now finds that definition from inside a call, checks its layout, sets the flag, and puts a guard in front of
SQLite's own matcher. The guard refuses too large a product of lengths and looks at the clock, which SQLite does only at jumps, so a sum of
900 calls used to run whole. Lowering SQLite's limit on patterns whenever a statement allocates a large value would have needed nothing private.
It was not built: it would refuse a pattern for an unrelated value, and do nothing about the sum. `json_patch` gets the same guard, and then runs
on a plain second connection.
At the bounds, on a busy machine, one `LIKE` took 12 s of CPU, one `GLOB` 16 s and one patch 7 s.
Two million small `LIKE`s took no longer than in plain SQLite, and a small patch 1.5 µs against 0.6. Full-text phrases and snippets are still
only contained.

**An interrupt after the commit.** A statement ran on for 25 s, unmetered, after its database was suspended. Dropping its future
would have left commits in doubt, so the progress handler stops it instead. Reading SQLite's loop for that showed that it also
calls the handler after a statement's last instruction, and then reports a committed statement as interrupted. The time limit had
had that flaw all along. The handler now lets a statement that has ended go.

**The seats, measured.** With 900 endless queries on one database of a two-thread compute, a neighbour's commit took 225 ms at the median
before, and 5 ms after, against 4 to 6 ms with no flood. Before, it still took 244 ms after the flooded database had been deleted.

**The parser, after all.** It has no progress handler, but it allocates as it goes and stops when memory is refused. So the allocator
refuses once one call has outlasted a statement's time. Phrases turned out to be bounded already, since each term
holds its own copy of the positions: 200,000 terms on a million tokens ran out of memory in 3.5 s, in FTS4 and FTS5 alike.

**The snippet** of FTS5 allocates nothing in its inner loop, and no public call reaches the built-in function to put a guard before it. But
`fts5_api` can replace it, which the earlier look had missed. Ours scores only the hits within a snippet's length, and is tested against SQLite's.

**A second look for a public way to bound `LIKE`** found none. `sqlite3_create_function` masks the planner's flag out, and
leaving the built-in in place would bring back calls of minutes. The private layout is checked at each open, and the tests compare plans.

**The schema was read twice.** The statements that install that guard loaded the schema, before the connection's limits were set, and the first real statement
threw it away and loaded it again. Opening is now a statement of its own, within the limits, and its schema is kept.

**A third look, at `LIKE` and at full text.** Leaving the built-in `LIKE` alone and lowering SQLite's limit on patterns as large values are allocated needs nothing private, but
nothing runs between two calls of one expression, so their sum stays unbounded. Rewriting the SQL to keep the index would need the planner's knowledge of affinity and collation, and misses views and triggers.
The guard stays.

Thirteen contrived full-text queries were timed at three sizes. Ten stayed under 6 s, and `highlight` and `bm25` took 24 s, the first ending at the time limit. FTS5's `NEAR` doesn't allocate, and takes the square of its phrases times the
text: 1,000 phrases on 10,000 tokens ran for 31 s, past the limit. No limit can refuse it. The query may be computed in SQL, a module's `xFilter` can't be reached, and
a table without `tokenize =` bypasses any tokenizer that is registered later to count terms. So the watchdog now gives a thread that has been inside one call for 20 s the lowest priority.
