# The meter, budgets, blocks and tokens for previews under test

A second reader ran these over HTTP, against a development build with two gateways and one catalog member, on a saturated machine. No loss, wrong answer or leak was found.

## What held

| aim | tried | result |
| --- | --- | --- |
| no split | 20 blocks and lifts beside nine writers, whose transactions were one pipeline or a request for each statement. They went on after errors | 383 committed whole. The 19 that were cut half-way stored nothing |
| no way round a block | SQL, replicas, cursors, exports, dumps, pulls, changed rows, a waiting poll, restores, diffs, branches, copies, resets, Turso's seed, `each query` and a migration, on an awake and an idle database | all got `BLOCKED`, and the idle one stayed idle. So did SQL after an import, an undeletion or a renaming |
| a block under faults | a compute killed after it, a compute paused across it, and a paused catalog | nothing ran. The call outwaited the paused compute in 11 s |
| a repeated `COMMIT` | under a block | success while the database is awake, `BLOCKED` once it is idle, and success after the lift |
| `bytes_sent` | pipelines, a replica's cursor, version 1, JDBC's form, an export, a dump, changed rows and a pull, of 0.8 MB each | exact to the byte |
| totals | by team and by database, with a deletion, an erasure, a reset and a deleted team | the databases' lines add up to the team's |
| the overshoot | eight loops on eight databases, under one budget of `bytes_sent` | stopped 0.3 s late |
| `branch_from` | the parent's history by position, by time, through a branch, a copy and a reset; deleted text in their files; writes and management calls on the parent | all refused, and no deleted text was found |
| `databases_max` | 12 creations, branches, copies and imports at once, with room for two | two were made |
| a read-only `each query` | writes behind `WITH`, a second statement, a PRAGMA and `VACUUM` | refused |
| an upgrade from 0.3.0 | a node at a time | the new calls get `CONFLICT` until it is final, and then work. Earlier usage is in the totals |

## What didn't

The first two [have been fixed](../decisions/teams/monthly-budgets.md#statements-after-the-first).

- One pipeline of 400 transactions wrote 40,000 rows in 39 s, under a budget of 1,000. Under a budget of `bytes_written`, a like one was stopped after 4 s. A reading pipeline that a deletion ended after 5 s counted its CPU, and none of its rows.
- After a block, a stream that sent `INSERT`, `COMMIT` and `BEGIN` in each request committed 407 times in 10 s. The grace is of active time, and the compute asks only whether a request *arrives* in a transaction.
- A quota's `idle_timeout_ms` doesn't bind a database that has the cluster's default. The manual now says so.
- A blocked team can still import, and an import counts only as stored bytes. The manual now says so.
- A pipeline that a budget cuts off after some commits gets `OUTCOME_UNKNOWN` as a whole, which is safe, but its message blames a fail-over.
- A block that comes within half a second of a lift can inherit the last one's spent grace, and roll open transactions back at once.
- `each query` counts the compute's answer, which was 1% more than the client received.
- `"monthly": [1, 2]` is taken as the first two limits, where it should be refused.

## Not tried

WebSockets, protobuf, an embedded replica's frames, pushes, the console, the turn of a month, a rebuild of the catalog, and a crash while the catalog is down.

## The meter under the fault run

The episode `metered` counts the bodies that a looping client receives, half of them counted by a compute and half by a gateway, and then reads `bytes_sent`. The database is under a budget, so a crash may lose 5 s.

| run | faults | received | metered |
| --- | --- | --- | --- |
| real processes | a damaged log disk, a slow store, cuts, and a restarted catalog member | 4,194,300 | 4,194,300 |
| real processes | every compute killed, and then every gateway | 2,272,954 | 2,189,388 |
| simulator, seed 0 | the same kills | 8,838,016 | 8,687,644 |
| simulator, seed 0 | mixed, with five crashes | 3,815,965 | 3,692,680 |
| simulator, seed 0 | mixed, with one crash | 3,598,663 | 3,594,779 |

Under mixed faults with a crash, the check allows the loss of all that was sent during the faults, since a node that can't reach the catalog can't report. So only the other two kinds of episode test the lower bound tightly.
