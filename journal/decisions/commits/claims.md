# Claims, and the convoy

**Problem.** [Concurrent transactions](concurrent-transactions.md) came near PostgreSQL's rate, but up to 15% of tries failed on busy rows, and a reader that polled with `id > ?` missed rows.
Nearly all of those failures can be waits, as they are in PostgreSQL. The hard part is that a table's rowids are told at each `INSERT`, so ordering them fixes the order of commits long before a transaction has named the rows that it will change.

## Invariants

1. **Claims are advice.** They fail nothing and commit nothing. What commits is still a serial run under the lock whose answers are those that the client got.
2. **Rowids commit in order because the replay checks it,** and not because of the convoy. A replayed row gets its rowid only if that is above all in its table, and above `sqlite_sequence`. This one rule replaced three, which tracked taken rowids, unreserved inserts and changes of schema.
3. **There is no cycle of waits.** "Ahead of" is kept transitive, a request waits only for one that is ahead, and nobody goes behind one that is behind it.
4. **The lock's holder never waits for a claim.** Whoever is to take the lock waits first.
5. **Every wait ends** within 20 s. Newcomers go behind a waiter, so none starves.
6. **A waiter holds nothing else.** It has no fiber, thread, seat or lock.
7. **A transaction that only reads never fails,** and its answers are those of one snapshot.
8. **Memory is bounded:** 256 claims for a transaction, 1,024 members, 512 habits and 256 statements for a database. One with no concurrent transaction has none of it, and its commits test one flag.

| what happens | what it does to a claim |
| --- | --- |
| a restore | It takes the lock without lining up. Open transactions are replayed on the restored state, and conflict if an answer differs or a rowid isn't the highest. What statements claim is read again with the new schema |
| a fail-over, a move or a suspend | Claims live in the compute's memory, and end with their transactions, which are aborted. That frees the waiters, who then meet the same end. Habits start afresh |
| an erasure | All of it is dropped with the awake database. Nothing is stored or logged |
| a token | A read-only token makes no claim. Revocation or expiry aborts the transaction, which frees its claims, and drops a request that waits |
| a budget or a block | It refuses new transactions before they claim anything, and open ones finish. Reading a statement's program and each replay count as the request's CPU. A wait costs nothing |
| the feed of changed rows | Nothing. It reads commits, and a replay without the lock makes none |

## How it works

A statement's keys come from its program, by the code that finds a cold statement's pages. Its columns come from SQLite's authorizer. A claim is a key in one tree, with the columns that it is told and those that it writes.

- **Writers don't wait, and go behind.** A blind write to a row that another has read only delays its `COMMIT`. Only a statement that is told a value waits at once. It is then replayed onto the newest snapshot, if a table of recent writes says that its row has changed.
- **Habits.** For each sequence of statements, a database notes what transactions went on to write, how many rows they added, and whether the key was among the arguments so far. An order that has inserted a line for product 7 is then known to be about to update stock 7, and no other.
- **Room.** A transaction's rowid leaves room for the rows that those ahead are expected to add. So two that insert into `orders` and then `lines` needn't keep in step.
- **Ranges, scans and other indexes** claim nothing until they conflict. Each conflict is a debt of 100 runs, and a statement that owes over two claims its columns in the whole table.

## What was tried

These are in simulated time, with trips of 1 to 3 ms, no CPU and Zipf's law over 100,000 keys, so they show only the waits. Each is how many times faster than the lock, with 16 and 64 clients. With no waits at all, that would be about 13 and 53. No try failed in any of these 24,000 transactions.

| | `shop` | `returning` | `mixed` | checkouts of busy accounts | `cart` |
| --- | --- | --- | --- | --- | --- |
| join the convoy at the first read, if an insert is likely | 6.7, 8.1 | 11.1, 21.7 | 11.6, 36.0 | 8.2, 9.8 | 7.7, 8.3 |
| **join at the first insert, once nothing else holds it up** | 10.3, 15.5 | 11.2, 21.3 | 11.9, 36.0 | 9.3, 11.3 | 7.7, 8.2 |

The first is the commit "Make concurrent transactions wait for claimed rows, and commit rowids in order". A checkout that waited for a busy account stood in the convoy, so every later order waited with it.

The second is near the limit for any design that is serializable and doesn't fail. The busiest account has 8.3% of the visits, and one that reads it holds it for about three trips of `shop`'s four, which allows about 16. PostgreSQL's default level takes no lock at a read, and so allows lost updates.

| other option | why not |
| --- | --- |
| nobody runs more statements than the one ahead has | An earlier prototype did that, and 1% of `shop` failed. By its rule, a cart of three lines and one of two interleave their rowids, and one must fail |
| fail one transaction of a cycle outright | A claim may be wrong, as when an ORM writes back a column unchanged. Leaving it to the replay ends the wait as soon, and fails only true conflicts |
| commit together those whose rowids interleave | Replicas and the feed would have to hide the positions between, which changes the log |
| show a waiter the holder's uncommitted value | No answer may leave before what it saw is durable |
| abort an idle holder, as the lock does | Passing it is enough, and it can still commit if the others roll back |

**Wrong guesses.**

- Each conflict first widened its statement for 500 runs. A statement that fails once in a thousand would then have run alone for a third of the time.
- A read by a unique name and a write by id was left to that widening, and ran no faster than under the lock. Two reads of one key now meet if a write by another key usually follows, and that case runs 7.5 times faster.
- Room was sized from the first transaction on, and 12 of the first 18 carts outgrew it. A habit now counts from its eighth transaction, and none did.

## Beside PostgreSQL

`tidewell-load interactive --client-delay-us 1000 --seconds 2`, at 37abd616 without link-time optimization, on a 32-core AMD EPYC virtual machine. Each is the median of three runs of commits a second, with the range.
Other tenants of the host took cores from all three runs, most from the second, so the ranges are wide. PostgreSQL 15 has two standbys, and its default level, `READ COMMITTED`.

| | clients | Tidewell | PostgreSQL | ratio |
| --- | --- | --- | --- | --- |
| `returning` | 16 | 612 (323–664) | 746 (722–809) | 0.82 |
| | 64 | 1,054 (1,035–1,110) | 1,598 (1,553–1,625) | 0.66 |
| `mixed` | 16 | 703 (664–738) | 784 (709–850) | 0.90 |
| | 64 | 1,458 (1,423–1,543) | 1,709 (731–1,753) | 0.85 |
| `shop` | 16 | 707 (660–793) | 865 (800–932) | 0.82 |
| | 64 | 1,332 (548–1,335) | 1,878 (1,715–2,180) | 0.71 |
| `cart` | 16 | 307 (275–339) | 503 (488–515) | 0.61 |
| | 64 | 312 (183–451) | 579 (459–633) | **0.54** |
| Drizzle, `returning` | 16 | 318 (228–328) | 559 (471–560) | **0.57** |
| | 64 | 523 (506–605) | 942 (483–1,403) | **0.56** |
| Drizzle, `shop` | 16 | 386 (366–413) | 673 (337–683) | **0.57** |
| | 64 | 460 (293–856) | 1,303 (676–1,769) | **0.35** |
| SQLAlchemy, `returning` | 16 | 397 (284–412) | 453 (433–502) | 0.88 |
| | 64, two runs | 596, 617 | 873, 1,212 | 0.68, **0.51** |
| SQLAlchemy, `shop` | 16 | 462 (435–503) | 564 (370–576) | 0.82 |
| | 64, two runs | 735, 912 | 1,267, 695 | **0.58**, 1.3 |

No try failed on Tidewell, but for 0.06% in one run of SQLAlchemy's `shop`, and no conflict reached a program. The reader by rowid missed nothing, where it missed 1.5 to 61% of PostgreSQL's orders.
At `SERIALIZABLE`, PostgreSQL's `shop` made 545 and 674, and 23% and 65% of its tries failed.

The goal was 0.6, and the figures in bold miss it.

## Where the misses came from

These runs had the cluster, PostgreSQL and all the clients on four cores of a busy machine, with `optimized` builds. So CPU holds both systems back, and only the figures within one table compare.

### The drivers

| a client's own CPU for one `returning` transaction, over its 10th to 110th | ms |
| --- | --- |
| Drizzle on `pg` | 5.3 |
| Drizzle on our driver, through `fetch` | 18.9 |
| **through `node:http`** | 7.6 to 11.7 |
| through undici's dispatcher, without `fetch` | 6.1 and 9.2, in turn with 7.6 and 11.7 |
| SQLAlchemy on psycopg, and on our driver | 5.7, and 8.3 to 9.6 |

So `fetch` was half of Drizzle's time. Node.js offers the dispatcher only under an undocumented symbol, and HTTP by hand on a socket would be a library of our own. Other runtimes, and `changes()`, keep `fetch`.
Python's `http.client` wrote each head and body apart, which woke the gateway twice. They now go in one write.

| `returning`, 16 clients, three runs in turn | before | after | PostgreSQL | ratio |
| --- | --- | --- | --- | --- |
| Drizzle | 116, 102, 113 | 124, 161, 196 | 155, 224, 243 | 0.80, 0.72, 0.81 |
| SQLAlchemy | 183, 196, 203 | 188, 215, 240 | 263, 264, 265 | 0.71, 0.81, 0.91 |

64 programs on four cores would time only their compilers, so those cases need the larger machine.

### `cart`

I expected needless waits, and found none. The table is from a model of the workload with 64 clients, in which the busiest product sorts first, and a trip takes 2.6 ms and a sync 1 ms.

| | commits a second | against row locks |
| --- | --- | --- |
| row locks, as in PostgreSQL, which was measured at 556 to 579 | 578 | |
| commits in the order of rowids, at no cost: the limit | 479 | 0.83 |
| each commit takes its turn for 0.5 ms | 435 | 0.75 |
| and each request takes 0.3 ms more | 397 | 0.69 |
| and an account's id is taken for a product's, as habits do | 391 | 0.68 |

- Driven by itself in simulated time, the crate made 1.8 commits a trip, where the model's limit is 1.4 if the busiest product sorts first. A cart waited 11 trips for its products, 14 for its turn to commit and 0.4 for its rowids.
- A lone client's cart takes 7.4 ms on loopback, and PostgreSQL's 3.6. That is 0.4 ms for each request, which passes a gateway. With 64 clients, no function of ours had 1% of the cluster's profile. The kernel had 38%, much of it in switching threads.
- Telling habits which argument a key came from would gain 2%, by the last row, so it wasn't built.
- **The benchmark gave the two systems different workloads.** A cart sorts its products, so it holds the busiest for 2 to 3.5 trips, by where that one sorts. Each database drew its own keys. Both systems of a run now get the same.

With that, and no change to the server, 64 clients made 342, 335 and 355 commits a second, against 500, 409 and 473: 0.68 to 0.82. One run with different keys had 334 against 556.
What stands in the way of more is the order of rowids, and the gateway's hop.

## Rowids that leap

An open transaction's own choice of a rowid raised those of others, even if it then rolled back. One near 2^63 used up an `AUTOINCREMENT` table.

| option | why not, or why |
| --- | --- |
| Others wait until it has ended | Before it runs, an insert that gives its rowid looks like one that doesn't. Programs that choose all their ids would take turns |
| Leave out the rowids that statements give | It misses an `UPDATE` of a rowid, followed by a plain insert. And a program that counts up by itself would make others conflict |
| **Follow no rowid that is over 2^20 above the last** | It covers every way of getting one. If the leap commits, the replay refuses the lower rowid, so the order holds |

A smaller step that is rolled back leaves a gap, as any rollback does.

## The default

Deferred transactions don't overlap by default, since that would give rowids that a serial SQLite couldn't. A rollback leaves a gap, and one run of `cart` used 1.12 ids for each order.
They would fail less: with 16 clients in one run, `shop` made 81 commits a second and 12% of its tries failed, against 445 and none with the setting. `returning` made 69 against 444, and none failed in either.

## Running again

The drivers' calls run a function three times at most, the last under `BEGIN EXCLUSIVE`. That waits for all open claims to end, so it is dear, and the second try doesn't use it.
In Python the decision rests on what the stream has seen, and not on the exception. Django's `on_commit` hooks run after the commit and can raise a conflict of their own, and a rerun would then commit twice.
Drizzle and Prisma choose their own `BEGIN`, so the driver lets a first statement of `BEGIN EXCLUSIVE` replace it. Prisma reports a statement's conflict as a time-out, and keeps the server's message only in `meta`.

## Second reader

[Tests on real processes](../../measurements/claims-tested.md) found the invariants to hold. Open transactions finish under a budget only for a second, as they do without claims.

Of the tests that this work changed, `serial.rs` is stricter, and `counters.rs` and the feed's are as strict. `concurrent.rs` now runs on a paused clock, so it wouldn't notice a needless wait, but `claims.rs` times those.
The cluster's test of the setting, and Python's test of a transaction that ends before its commit, had moved the loser's write to a table that they never read. Both now check that it wasn't stored.
