# Why transactions don't overlap by default

**Problem.** Sixteen clients that are 1 ms away, and send a transaction a statement at a time, commit 86 times a second. PostgreSQL commits 784, and [concurrent transactions](concurrent-transactions.md) 716.
That setting can't be the default as it is, for two reasons: its rowids can commit out of order, and it can fail a `COMMIT`. The aim was a default with neither fault.

## What was built

The commit "Try overlapping transactions by default, with SQLite's own rowids" has it, and the next one takes it out. It passed the load generator's audits. The test suite wasn't adapted to it.

- **Only a deferred transaction that has read** writes without the lock. It can get `SQLITE_BUSY` today, so its program might be expected to retry.
- **SQLite chooses every rowid that commits.** The replay under the lock runs the user's own text, and so does every ordinary writer. An insert without the lock is told a *forecast*: one above the highest that is committed or forecast.
  The last rowid is part of an answer, so a wrong forecast is a conflict. Rowids therefore commit in order and without gaps, whatever the forecasts do.
- **A convoy keeps the forecasts right.** Transactions take places at their first insert, and a `COMMIT` waits for those ahead, for 250 ms at most.
  Two that insert into `orders` and then `lines` could pass each other between the two, and neither order of commits would suit both. So none makes more inserts than the one ahead has made.
- When one rolls back, or an ordinary writer takes a forecast rowid, all behind it are known to be wrong. They leave the convoy, so that newcomers aren't misled.

## Figures

`tidewell-load interactive --work stepwise,checkout,returning,mixed --client-delay-us 1000 --seconds 2`, with `--profile optimized`, on an idle 32-core AMD EPYC virtual machine. Each is one run. A bare round trip took 2.2 ms.

| commits a second, and the share of tries that failed | `BEGIN DEFERRED` today | the same in a convoy | `BEGIN CONCURRENT` | PostgreSQL |
| --- | --- | --- | --- | --- |
| `stepwise`: an order, with blind updates of busy rows | 86, none | 694, none | 716, none | 784, none |
| `checkout`: it reads the balance that it changes | 84, 0.5% | 680, none | 689, none | 763, none |
| `returning`: an update returns a busy counter | 83, **none** | 515, **28.5%** | 619, 8.8% | 773, none |
| `mixed`: one order in ten is sent as a batch | 91, **none** | 570, **25.2%** | 782, none | 833, none |

So ordered rowids cost almost nothing while all goes well: the convoy reaches 0.89 of PostgreSQL. But the last two rows are programs that never fail today, and need no retry loop. By default a quarter of their transactions would fail.
Order makes that worse, since one conflict spoils the forecasts of all behind it.

## No cleverer design avoids that

Today a transaction that has been told of a successful write can't conflict any more. Suppose that two open transactions have both been told so: one has set `x`, and the other `y`. Each has read the other's row before, or does so next.
If both get the old value, no serial order explains it. If one gets the new value, the other may yet roll back. A read can wait for the other's end, but not both reads. One of the two must fail.

The server can't rule that out at the second write, because it doesn't know what either client will send next. Guessing from earlier transactions makes the failure rarer, and so harder to find in testing.

| other option | why not |
| --- | --- |
| leave gaps, and keep only the order | It would spare those behind a rollback, but `returning` still fails at least its 8.8%. A serial SQLite leaves no such gaps |
| make batches wait for the convoy | It mends `mixed` only |
| go back to the lock after a database's first conflict | That conflict is the new failure, once for each wake |
| have `BEGIN IMMEDIATE` take the lock at its first statement | It saves one round trip in six, and nothing for `@libsql/client`, which sends the two together. A program may also use that `BEGIN` as a mutex |

## With claims

[Claims](claims.md) remove the failures above: none on `returning` or `mixed`. On `shop`, 16 clients commit 707 times a second and none fails, where deferred transactions commit 98 times and 5 to 16% fail.
They still can't be the default, even for transactions that begin by reading:

- A rollback among overlapping inserts leaves a gap in rowids, which a serial SQLite never does.
- Two transactions that update two rows in opposite orders, with `RETURNING`, never fail under the lock. With claims one of them does.
- A transaction that has inserted and sits idle for 10 s fails either way, but one that adds more rows than its kind has done before fails only with claims.

## The choice

The default stays: deferred transactions overlap until their first write, and no further.

Instead `db slow` and the console suggest the setting, and say what it asks of the application. Long waits for the lock aren't the sign, since a long batch causes them too, and the setting doesn't help there.
A compute counts the time from the end of a lock holder's statement to its client's next request, if a writer is waiting by then.
