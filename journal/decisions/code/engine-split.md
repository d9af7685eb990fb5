# The engine in ten crates

**Problem.** The engine had 26,000 lines, and 17 of its 21 modules formed one circle of imports. It knew clients' habits, migration tools and Turso's sync as well as transactions. The gateway depended on all of it to tokenize SQL, and any edit rebuilt all of it.

The circles had four causes.

- SQLite's `Handle` held the engine's `Hooks` by value, so the C interface imported files, rowids, the authorizer and the guards.
- `Database` and `Budget` kept the state of every feature above them.
- `Storage` had twelve methods, of which nine were about clients.
- Small types lay beside their first use: `Access`, `Report`, `Role`, `Table`, `Predictor` and the error for a stale snapshot.

## Choices

docs/architecture.md has the table of crates.

| question | options | choice |
| --- | --- | --- |
| How SQLite's callbacks reach the engine | A type parameter on `Handle` would spread to every statement and SQL function. A trait object costs one indirect call. | The trait `Hooks`. The engine gets its own type back by `Handle::hooks`, which compares one `TypeId`. |
| Where fibers go | Inside `sqlite`, as first planned, or below it. | A crate of their own, `budget`. They need `Budget`, and neither knows SQLite. So that crate has `unsafe` code too. |
| Where features keep a database's state | A map of extensions in the engine, or a type above it. | `streams::Database` holds an `Engine` and the features' state. `schema-changes` and `push` each ask for their part through a small trait. |
| Where the guards keep a transaction's state | In the stream, which changes every guard's signature, or on the connection. | One untyped slot, `Connection::attached`. It costs an allocation for each request. |
| Which functions are in `sql-functions` | All that Tidewell adds, or only those in safe code. | Only those. Math, text, `snippet`, `json_patch`, vectors and virtual tables use SQLite's pointers, so they stay in `sqlite`. |
| How a request's writes are guessed | The compute had its own list of first words, which missed `begin immediate` in lower case, and any statement after a comment. | `sql_text::guess` uses `Kind`, on a statement's first 512 bytes. |

The moves were made by a script that resolved each import in the old tree, and named its item in the new one.

## Nothing else changed

After the first two moves, which made every crate but `push`, seeds 0 to 3 of the simulator gave the same fingerprints as before.
The later steps weren't compared that way, since other changes had landed between them.

Those two moves added about 1,900 instructions to a commit, or 1%, in the tests' build. That build has no link-time optimization, so small calls that now crossed crates were no longer inlined. The busiest are marked `#[inline]`.
With every step done, a commit takes 195,400 instructions of its budget of 198,000, and a hot writer's MB takes 490 million of 520. Neither budget was raised. A release build wasn't measured.

## Where later work fits

- A feed of changed rows, or claims on rows, needs one of SQLite's update hooks. That is a method of `Hooks`, with its state in `engine/src/connection/hooks.rs`.
- Finding a request's leaves before it takes the lock belongs in `lookahead`, beside `scout_in_line`, which already runs while a writer waits.

## What was left

- **The four loops around a statement.** Each restarts a different span: a request, a transaction within one, a lone write, and one try on a newer snapshot. Each restores different state. Joining the first two is a change of behaviour, since only a whole request may still be refused.
- **`streams/src/session` has circles inside it,** because its files are all methods of `Request` and `Stream`.
- **`Handle` is `Send` and `Sync` on a promise:** a connection and its statements have one owner. The types don't enforce that.
- **`TreeShape`, in `core`, also reads tree pages.** It serves the roles that must not know SQLite, by offsets that they are given.
- **Two small accounts in `budget` belong to features above it:** `Allowance` and `Keepers`. A connection's file can reach nothing else that a database shares.
- **The gateway still links the engine,** through `streams` for one check of a script's settings, and through `transfer`.
