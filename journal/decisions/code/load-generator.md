# A load generator that can be believed

**Problem.** The generator shares a machine with the cluster, some goals are under a millisecond, and every answer from databases of many GB must be checked.

**Checking without a copy.** Each row is a function of its number, so a check recomputes it. Rows changed after the import are a function too, which lets a storm catch a stale page.
Writers add one to a balance in each commit, so an audit from cold bounds the sum by the acknowledged commits below, and by those plus the unknown outcomes above.
The tests run the binary against a mock that alters text or drops updates, and require it to fail.

**Pacing.** Tokio's timer has a resolution of a millisecond, and a wait counts from the scheduled moment, so that would be added to every figure. A plain thread with its timer slack
removed sleeps instead. Spinning was not tried: it would take a core from the cluster. The remaining lateness is printed with each run.

**Fairness to PostgreSQL.** The first version drew the one-row update's keys by Zipf's law. PostgreSQL holds a row's lock until the commit is durable, so its clients queued on the busiest rows:
with 256 clients and 20,000 rows it made 7,480 commits a second with a p99 of 608 ms, fewer than the 7,769 that it made with 16 (one-second runs on a shared machine).
That measures the lock and not the commit, so the update cases now draw keys evenly. With that and 100,000 rows it made 10,443 with 16 clients, and 25,809 with 256 at a p99 of 36 ms (two-second runs).
The order keeps Zipf keys, and touches its contended rows last.

**Serial requests from outside.** The outer interface has no count of the store requests that a wake makes in series. `churn` fixes the store's latency at 300 ms, and divides the wait by it.

## A 50 GB database with indexes

SQLite needed a file of that size. Loading through SQL was tried: in twelve minutes on a busy machine, the schema with the widest rows reached 9.6 GiB, and those with many small rows under 0.4 GiB each.
With the default day of history, four loads of 1.4 GB in all left 32 GB in the store, so templates now keep none.

Rows are a function of their number, so `--streamed` sorts each index's keys, plans every page, and then makes the pages in file order. It scatters index pages and leaves them 75 to 100% full.
A test checks that such a file passes `integrity_check`, holds the same rows as the one that SQLite grows, and is within a tenth of its size. Three 50 GB imports at once took 210 to 350 s on 32 cores.

## Capacity

A bisection believes every trial, and on a shared machine a stall can fail a storm far below the limit. The search is therefore a staircase, which can climb back. A storm stops as soon as it has missed,
since a cluster past its limit may need a minute to empty its queues.

The overload case used to count wakes finished until its backlog had drained, which gave about 90% of capacity for a cluster that answers almost nobody in time. On one busy core, a34308e finished 1.6% of its capacity
during an 8 s flood, and the median wake took 52 s. Both shares are now reported.

## Right answers for whole applications

**Problem.** A session's statements are joins, counts and `IN` lists over rows that earlier sessions have changed. A formula for each answer would repeat SQLite's work by hand, for about 100 statements.
A file to ask instead would rule out 50 GB, and hundreds of copies each change in their own way.

**Chosen.** The streamed generator can make any page alone, so SQLite reads a template through a small VFS that makes pages on demand and keeps each copy's changes in memory. A whole history is played there before the run,
and only a hash of each answer is kept, so checking costs the measured path almost nothing. The VFS also shows which pages a statement touches, which gives the share of a returning user's pages that are known.
Asking the model during the run was not built: its time would have counted in the waits.

**Page order.** The streamed generator scattered every index's pages at random. That is wrong for an index on time, or on a key that begins with the time. A page is now placed at the moment when one of its rows arrived,
which scatters random keys as before and keeps ordered ones in order. For all four applications the streamed database holds the same rows as the one that SQLite grows, and is within 2% of its size.
