# Programs that no server can tell apart

Some clients split a transaction by themselves. For each such bug, this page gives a program that shows it and a correct twin. The two need different answers to
the same request.

Each pair ran with the real client against a real cluster, through a relay that recorded what it passed on and lost the requests marked *lost*. The listed requests
were the same byte for byte, headers included, but for the database's name, its token, the batons, their length, and the times in a mark. `debit` and `credit` are `UPDATE`s.
`*` marks a request with no baton, and the last one listed is the one at which the server must choose.

## Serverless, after five seconds

The gateway has `--public-url`. `retry` tries again every 2 s.

```js
// The first credit is lost. None may commit.
db.transactionAsync(async (tx) => { await tx.run(debit); await retry(() => tx.run(credit)); })();
// The credit and the ROLLBACK are lost. The later write is no part of a transaction, and must commit some day.
await db.transaction(async () => { await db.run(debit); await db.run(credit); })().catch(() => sleep(2000));
await retry(() => db.run(credit));
```

Both send `BEGIN `\*, `debit`, `credit`\*, and then `get_autocommit` and `credit` after each refusal, for as long as they are refused. So whenever the refusals end, the first
commits half, and if they never do, the second never writes.

## Serverless, with no lock and no URL

```js
// The query is lost. The credit must not commit.
db.transactionAsync(async (tx) => { await tx.run(debit); await Promise.all([tx.get("SELECT 2"), tx.run(credit)]); }).concurrent();
// It writes beside its transaction, as for an audit log. The credit must commit.
db.transactionAsync(async (tx) => { await tx.run(debit); await db.run(credit); }).concurrent();
```

Both send `BEGIN CONCURRENT`\*, `debit` and `credit`\*. Only then does one send `ROLLBACK` and the other `COMMIT`, but the second waits for the credit's answer first.
The client keeps nothing through an error but its `base_url`, which `fetch` needs to be absolute.

## Serverless, in its deprecated `transaction()`

```js
// The credit belongs to the transaction.
db.transaction(() => Promise.all([db.run("bad"), db.get("SELECT 2").then(() => db.run(credit))]))();
// It is the handler's own write.
db.transaction(() => db.run("bad").catch(async (error) => { await db.get("SELECT 2"); throw error; }))().catch(() => db.run(credit));
```

Both send `BEGIN `\*, `bad`, `get_autocommit`, `SELECT 2`, `ROLLBACK` and `credit`, back to back, and nothing after.
Failing everything after `bad` would leave both with the right data. But a third program catches `bad`, reads, writes and commits, as SQLite allows, and has sent the same up to its `SELECT 2`.

## Serverless, after a PRAGMA and a `ROLLBACK`

```js
// The close is lost. The credit must not commit.
db.transactionAsync(async (tx) => { await tx.exec(pragma); await tx.run(debit); tx.get("SELECT 2").then(() => tx.run(credit)); throw error; })();
// The credit must commit, under the PRAGMA.
db.transaction(async () => { await db.exec(pragma); await db.run(debit); await db.get("SELECT 2"); throw error; })().catch(() => db.run(credit));
```

Both send `BEGIN `\*, the PRAGMA, `debit`, `SELECT 2`, `ROLLBACK` and `credit`. An answer to the `ROLLBACK` that has no baton would stop the first, and take the PRAGMA from the second.

The pair ran again behind a proxy, with no URL. The first queued another write before the credit, which was lost too and timed out. The second waited as long, and sent its credit on a new connection.
Both then end with `credit`\*, and the program chooses the delay, so no period of refusals would tell them apart.

## Python's first write

```python
db.execute(replace); db.rollback()                 # It must not commit.
connect(isolation_level=None).execute(replace)     # It must.
```

Both send `describe`\*, and then the `REPLACE` with `get_autocommit` and `close`. The driver then drops its baton, whatever it is given, and `rollback()` sends nothing
unless it was told that a transaction is open. Told so, the second program would never commit.

## Python's lost `ROLLBACK`, and HAProxy

```python
for _ in range(2):                                 # The first credit and its ROLLBACK are lost.
    with suppress(ValueError):
        with db: db.execute(debit); db.execute(credit)
        break
with db: db.execute(debit); db.execute(debit); db.execute(credit)
```

Both send `BEGIN`\*, `debit`, `debit`, `credit` and `COMMIT`, with a `describe` before each `UPDATE`. The driver sends no second `BEGIN`, since it still believes that it is in a transaction.

The pair ran again with 25 s between the debits. The first went through a TCP relay that reset its connection when it lost a request, and the second through HAProxy 2.6 in `mode http`, with no option.
Both gave the same requests, but for the port in `Host`, and a reset after the first debit. Aborting at the reset refuses the second, and not aborting commits the first's debit twice.

## SQLAlchemy's pool

`orphan` breaks a deferred key, and `parent` would mend it.

```python
with engine.connect() as c:
    c.exec_driver_sql(orphan)
    with suppress(ValueError): c.commit()
with engine.connect() as c:                        # The pool's next user. Only `parent` may commit.
    c.exec_driver_sql(parent); c.commit()

db = engine.raw_connection(); db.execute(orphan)
try: db.commit()
except ValueError: db.execute(parent); db.commit() # Both must commit, or neither.
```

Both send the dialect's PRAGMA, `BEGIN`, `orphan`, `COMMIT` and the `describe` of `parent`. An error is the one answer that is wrong for neither.

## Python's threads

`pay` runs `debit`, and then reads that row. The thread and the process each run it in a transaction of their own.

```python
with db: pay(db); Thread(target=pay_too).start(); sleep(0.1)
with db: pay(db); Popen(pay_too); sleep(9)
```

Both send `BEGIN`\*, `debit` and the query, then `BEGIN`\* and `debit` on another connection, and then nothing for 9 s. The first stalls until that `debit` is answered. In the second both
transactions must commit, so an early error fails a correct program. So does an early success: with `concurrent_transactions`, its first transaction conflicted.

That shows only that the stall can't be avoided. The abort after it [might be](../../bugs/open/bug-sqlalchemy-threads-abort-each-other.md), for some programs.

## Serverless, after its first rollback

```js
// The close is lost. The debit belongs to the transaction, and must not commit.
db.transactionAsync(async (tx) => { tx.get("SELECT 2").then(() => tx.run(debit)); throw error; })();
// It is the handler's own write, and must commit.
db.transaction(async () => { await db.get("SELECT 2"); throw error; })().catch(() => db.run(debit));
```

Both send `BEGIN `\*, `SELECT 2`, `ROLLBACK` and `debit`. Refusing the debit gives the second program an error. Running it would commit half of the first.

## Shorter pairs

These were recorded in the same way. On a WebSocket, the frames were compared without their masks, and the handshakes without their random keys.

| client | the program that goes wrong | its correct twin | both send |
| --- | --- | --- | --- |
| Python and Rust `libsql` | a script, or Rust's `execute`, with `LIMIT 1, 5` | has `LIMIT 1 OFFSET 5` | `LIMIT 1 OFFSET 5`, with no `describe` |
| Python `libsql` | a script of `debit`, a syntax error and a `DELETE` | leaves out the faulty statement | `debit` and the `DELETE` |
| Python `libsql` | a script with `IS NOT DISTINCT FROM NOT 1` | has `IS NOT 1` | `IS NOT 1` |
| Rust `libsql` | `execute` of `debit` and a `DELETE` | `execute` of `debit` alone | `debit` |
| Python `libsql` | a connection's script that fails, whose error is hidden | a cursor's, whose error is raised | the statement, `get_autocommit` and `close` |
| Python `libsql` | binds `2**53 + 1` | binds `2.0**53` | that float |
| Python `libsql` | reads `rowcount` or `fetchmany` of a reused cursor | uses a new cursor each time | the same two statements |
| `turso-serverless` | `debit`, a *lost* query, `commit()` | ends with `rollback()` | `BEGIN DEFERRED`\* and `debit`, and nothing after |
| Django, over HTTP | a block of `debit`, a query and an exception | a block of `debit`, and then the query | a batch that commits `debit`, and then the query |
| Django, over HTTP | a block with `User(pk=2, n=5).save()` | a block with `filter(pk=2).update(n=5)`, which must insert nothing | a batch that commits the `UPDATE` |
| Django, over HTTP | binds the text `NaN`, and reads a float | binds that float, and reads it | the text |
| `turso-serverless` | sets `autocommit`, inserts and closes | inserts, and closes to discard that | `BEGIN DEFERRED`\*, the insert and `close` |
| Python `libsql` | reads `rowcount` or `lastrowid` after `RETURNING` | reads the rows | the same statements |
| serverless `compat` | `migrate([replace])`, which must not cascade | `batch([replace], "write")`, which must | that batch |
| serverless `compat` | `ROLLBACK` and a write, in `transaction()` | `executeMultiple("BEGIN")`, and then both on the client | `BEGIN`\*, `ROLLBACK` and the write |
| serverless `compat` | `COMMIT` and a write, in `transaction("write")` | likewise | `BEGIN IMMEDIATE`\*, `COMMIT` and the write |
| serverless | `foreign_keys = OFF`, and then `transactionAsync` | runs the transaction on another connection | the PRAGMA\*, `BEGIN `\* and the write |
| serverless | reads 9007199254740993, and rounds it | turns on safe integers | the query |
| serverless `compat` | binds `{ id: 2, n: 1 }` to `:n` and `:id` | binds `[2, 1]` | 2 and 1, with no names |
| serverless | takes `batch([debit, "bad"])` for a transaction | reads from its error that the debit stands | the two steps, with no `BEGIN` |
| serverless, behind a proxy, with no URL | `query_only = ON`, a *lost* query, `debit` | sends `debit` on another connection | the PRAGMA\* and `debit`\* |
| serverless 1.1.3 on `node-fetch`, likewise | `BEGIN`, a *lost* query, `debit` | sends `debit` on another connection | `BEGIN`\* and `debit`\* |
| serverless | the answer to `BEGIN IMMEDIATE` is lost, and it then reads | gets the answer, pauses, and reads on another connection | `BEGIN IMMEDIATE`\* and the query\* |
| serverless, through nginx with its default headers | connects to an address that isn't the public URL | connects to another address of that nginx, which is | `BEGIN `\*, with nginx's own `Host` |
| `@libsql/client`, on a WebSocket | has `remoteEncryptionKey` | has none | no key |
| `@libsql/client`, on a WebSocket | means `query_only = ON` in a transaction to bind its later `debit` | guards a report that turns out to have no queries, and then writes | `BEGIN DEFERRED`, the PRAGMA, `COMMIT`, and `debit` on a new stream |
| `@libsql/client`, on a WebSocket | its second query is still on its way when the gateway must close | is idle | the first query, and nothing after |
| Knex's `fetch` | hangs on an answer of 1 MB | reads it with `node-fetch` | the query |
| Knex | writes after a *lost* query | does nothing after it | nothing of that write |
