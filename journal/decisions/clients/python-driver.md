# A driver of our own for Python

**Problem.** Python's `libsql` reprints statements, sends large integers as floats, sends no `BEGIN` before some writes, reports other statements' counts, and holds the interpreter's lock while it waits. The server gets what a correct program would send, so it can mend few of these. Celery and APScheduler couldn't run on it, and Django needed 86 pasted lines. The wrapper package guarded only its own blocks.

## Invariants

1. SQL and values reach the server unchanged. The driver reads a statement's verb and its parameters' names, and rewrites nothing.
2. No statement of a transaction runs outside it. After any failure but an ordinary one of SQL's, only `rollback()` works.
3. No statement joins an earlier transaction. The driver keeps its last baton from outside a transaction. While its present baton differs and the program is in no transaction, it sends `ROLLBACK` first, and goes on only if the answer shows autocommit.
4. Only a refusal is repeated, and only outside a transaction or as its first request.
5. `COMMIT` travels alone, and its loss is `OUTCOME_UNKNOWN`. A server that can settle a repeated `COMMIT` would let `commit()` send it again.

A fail-over, a restore or an erasure aborts the transaction or expires the stream, which is rule 2. A bad token or a spent budget fails a request as a whole: in a transaction that is rule 2, and outside one only `OVERLOADED` and `UNAVAILABLE` are repeated.

## Choices

**When a transaction begins.** `sqlite3` begins one only before a change of rows, so a block's first read, savepoint or `CREATE` runs outside it. Beginning at every statement would lose a `CREATE TABLE` that a program for `sqlite3` never commits. So bare statements keep `sqlite3`'s rule, and `with` blocks and SQLAlchemy begin at any statement.
That broke Celery's broker, whose worker restarted for ever: it queries, and then executes `BEGIN IMMEDIATE`. So a program's own `BEGIN` now replaces a transaction that the driver began and that has only read.

**Threads.** Refusing a second thread, as `sqlite3` does, is safe but stops programs. A lock for each statement would let one thread commit half of another's transaction. So a transaction belongs to its thread, and the others wait.

**Forks.** The server draws a new stream whenever one carries on from its baton alone. So a child takes the last idle baton and a new socket, and keeps its PRAGMAs without touching the parent's stream.

**asyncio.** Each connection has a thread. A second HTTP client for asyncio would have repeated the rules above, and the standard library has none. A shared pool can fill with writers that wait for a lock whose holder needs a thread to commit. Neither alternative was built.
A cancelled statement breaks its socket. A query that only computes still ran to its time limit on the server, 20 s, and the connection's `ROLLBACK` waited for it.

**Django's functions** are on the server, since SQLite calls them row by row. A connection registers 19 more functions and nothing else. Zones come from rules in the binary, so that two computes can't disagree. `md5()` and its kin already gave blobs, as Turso's do, so the backend wraps them in `encode()`. A test compares every function but `rand()` with Django's own, on gaps, folds and offsets.

**Refusals for other drivers** are made at the gateway, from the client's name and the bytes of its request. Telling the compute would have needed a new field between nodes. The price is that a refused float aborts its transaction. `libsql` has each text described before it runs, after any `BEGIN` of its own, so a comment that it then strips is still seen.

## Speed

The worst gap to `libsql` was in reading 100,000 rows of three columns: 467 ms against 325. CPU time to decode that answer, as medians of seven in turns, on a busy machine:

| | ms |
| --- | --- |
| `json.loads`, with a hook for each value | 371 |
| the same with the collector off, which a library can't ask for | 294 |
| the rows joined into one list first | 307 |
| the tags of numbers and short texts cut out by one `re.split` | 264 |
| both | **217** |

A comprehension in place of the hook was 40% slower than the hook. With both changes the read takes 303 ms against 283. A large blob is still read in 1.6 times `libsql`'s time.

## The second reading

These faults were found, and each but the last has a test that failed before its fix.

| fault | fix |
| --- | --- |
| With `check_same_thread=False`, a thread's `with db:` became a savepoint in another thread's block. Of 20 blocks that returned on 8 threads, 1 was stored | A block waits for another thread's. Bare statements still join, since FastAPI enters a block in one thread and uses it in another |
| After `OUTCOME_UNKNOWN`, a second `commit()` said `TRANSACTION_ABORTED`, which invites a second run of stored work | The doubt lasts until `rollback()` |
| After a fail-over on a busy database, a statement got the server's `OUTCOME_UNKNOWN`, though no `COMMIT` had been sent. The JavaScript driver did the same | Both say `TRANSACTION_ABORTED` |
| Any text that began with `ROLLBACK` and lacked `TO` was never sent, so `ROLLBACK SAVEPOINT a` silently undid the whole transaction | Only a plain `ROLLBACK` is handled in the driver |
| A thread that ended in a transaction blocked its connection for good | The next thread can roll it back |
| Django 6 couldn't migrate, since it asks the connection for `getlimit` | The backend states the limit. CI's Python 3.11 can't run Django 6 |

About 6,000 random floats and texts came back as from `sqlite3`, and about 300 asyncio transactions with random time-outs left none split or lost. SQLAlchemy 2.0 and Python 3.13 worked in short trials. Django 4.2 does not.

The changed tests are as strict as before, or became regular tests of a refusal, with two exceptions. The fault run now uses the drivers in place of the wrappers' calls, which only the matrix of failures still covers. And it takes the JavaScript driver's "nothing was sent" for a lost answer, so it doesn't check that such a write is absent.
