# Claims, tested from outside

Someone who didn't write [claims and the convoy](../decisions/commits/claims.md) aimed at them on real processes, with debug builds on a saturated machine. No answer was wrong, no rowid came late, and every wait ended. Three faults were fixed.

## Fixed

| what happened | cause | test |
| --- | --- | --- |
| A pipeline that named a stored script of 1 MB 100,000 times held a thread for over 25 s, through a revocation and an erasure | Not claims. `perf` put 96% of the compute in `Work::up_to`, which the gathering of leaves calls outside any fiber. It bounded the count of scripts, at 8,192, and not their bytes. It now stops after 1 MiB of stored scripts | `a_stored_script_is_read_only_so_often` |
| Beside one idle concurrent writer, a batch of 200 queries waited for 10 s. So did `CREATE TEMP TABLE`, and `CREATE TABLE IF NOT EXISTS` of a table that was there. In 0.3.0 none waited | Any request of over 128 statements, and any `CREATE`, counted as about to take the lock for unknown writes | `a_request_that_changes_no_row_waits_for_nobody` |
| `retryTransaction` let a conflict inside a nested transaction of Drizzle's reach the program. If a function caught a conflict at its first write, the rest committed without that write | It goes by the error, which Drizzle replaces with that of its `ROLLBACK TO`. A conflict now ends the driver's transaction, and each later failure names it | six in `clients/driver-js/retry.js` |

## What held

**Serial order.** Nine clients sent random transactions over six busy rows, from the database's first wake on. They used savepoints, temporary tables, cursors, a trigger that adds rows, `AUTOINCREMENT` with deletions of the last row, and rollbacks.
Every 5 s or so the database was suspended, or its compute was killed or paused. Plain SQLite then ran the commits in the order of the feed of changed rows.
In 2,478 commits, every answer and the final tables agreed, and each rowid was above its table and its sequence. Each of 747 readers saw one state, and none conflicted.

**Events during waits.** An insert, a transaction's read and a change of schema waited behind an idle writer.

| event | the waiters |
| --- | --- |
| a suspend, a rename or a killed compute | ran within about a second, but for the read whose compute was killed, which failed |
| a revocation or an erasure | failed within a second, and stored nothing |
| `block_reads`, a team's block or a spent budget | got `BLOCKED` within 3 s, and stored nothing |
| `block_writes` | waited as before. The writes then got `BLOCKED` |
| a restore, the start of a drain, or turning the setting off | waited as before, and then ran |

A `COMMIT` that waited for a claim and was repeated meanwhile committed once, with or without a hang-up, a suspend or a restore.
A read-only token held nobody up, whatever its `BEGIN`. Neither driver's code has a path from `OUTCOME_UNKNOWN` to another try.

## What remains

- One thread with two connections stalls for 10 s if both add rows to one table, as the changelog says. It also does if the second sends a write of over 64 KiB of SQL, or a change of schema other than a lone `CREATE`.
- A rowid that an open transaction has chosen itself raises those of others, even if it then rolls back. That is a gap, but one near 2^63 used up an `AUTOINCREMENT` table. That is [fixed](../decisions/commits/claims.md#rowids-that-leap).
- The server's `TRANSACTION_ABORTED` after a conflict doesn't name the conflict.
