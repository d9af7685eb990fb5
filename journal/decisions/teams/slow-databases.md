# Seeing why a database is slow, and teams' turns

**Problem.** A missing index, a long wait for the lock and a runaway query left no trace. One team's 60 busy databases took another team's 17 ms query to 314 ms.

## Statements' costs

Each statement is charged to its text without literals. That takes a pass over its tokens, so a hash of the text as it was sent leads straight to the total, and only a new text pays.
The totals live on the compute. Putting them in the row or the head would have added to every idle database, and to every suspend. So a compute remembers the stays that cost
100 ms, in a bounded cache, and the gateway asks every compute.

`rows_read` counted the rows returned. Three ways to count those scanned:

| option | |
| --- | --- |
| `SQLITE_STMTSTATUS_FULLSCAN_STEP` | Misses every range of an index |
| `sqlite3_stmt_scanstatus` | Exact, but needs a build that counts and times every instruction. Not tried |
| **The statement's counter 0 as well** | Each step to a next row adds to the counter that its instruction names, which is 0 outside a full scan. It costs nothing, and misses lookups by key. It isn't documented, so a test holds it |

A replayed transaction compares the rows returned, never those scanned, or any insert by another writer would be a conflict.

## A suspend and a runaway

A suspend stopped the statement as `UNAVAILABLE`, and the gateway sent it again. That is right for a drain, and for a short statement that merely waited for the store. So only a user's suspend, and
only a statement past half a second of CPU, gives `SQLITE_INTERRUPT`.

## Teams' turns

A semaphore of seats for each team would stop floods of long statements, but not of short ones, and a few calls that never yield would stop the whole team. The executor already had
groups that take turns, for wakes. Every request now runs in its team's. Equal turns would give a team of 30 µs commits an eighth of the time of one that runs 200 µs slices, so a group keeps the front for 200 µs.

One compute with two threads, a busy machine, one run each. A 100,000-step query, beside another team's 60 databases that each run a query ten times as long:

| ms, p50 / p99 | alone | beside them |
| --- | --- | --- |
| a34308e | 21 / 26 | 610 / 652 |
| with turns (debug build) | 16 / 29 | 21 / 22 |

The quantum was not measured apart. Databases that belong to no team take no turns.

## Request ids and traces

A slow wake is made of waits on three or four nodes, and only the gateway sees its whole length. Passing a trace context down to each read of the store was the obvious design, and was not built: reads are shared
between requests, batched and prefetched, so most have no one request to belong to, and every request would pay for the few that are slow.

Instead the gateway decides afterwards. Each answer carries the compute's account of its time, which is eight small integers. Each page server keeps a ring of its last 16,384 reads of the store, at the cost of one push under a lock for each read.
When a request ends after more than a second, the gateway asks the database's page server for its reads in that span, and has a compute keep the lot. The first version kept it on the gateway, and listed nothing: no node can dial a gateway. Four such traces run at once, so a flood adds almost no calls.

The price is that a trace shows the database's reads and not the request's, that a read still under way when the request ends is missing, and that a failed request has no account from its compute.
