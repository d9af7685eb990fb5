# Checks of the whole system for 0.4.0

A reader who wrote none of the code made these on a release build of **7acb408b**. They ran on one machine of 32 cores, which other work kept at a load of 120 to 540. Each was made once, except as shown.

They found no loss and no wrong answer. But that load made them **much weaker than planned**: neither long fault run reached its end, and they sent about half as many writes as [those for 0.3.0](checks-of-0.3.0.md).

Three later fixes weren't in that build: e90fd8b7 (`go-on`), b2ec56c2 (balance) and 59a27ccf (damage that a foothold hides). No run here covers them, or any later change.

## Fault runs

| kind | seed | ran for | acknowledged writes | result |
| --- | --- | --- | --- | --- |
| real clients | 2468714246 | 5 minutes of 30 | 9,947 | **failed** `Progress`, by [slow pulls](#embedded-replicas-that-never-finish) |
| the same, without real clients or `lost-gateways` | 2468714246 | 33 minutes | 133,376 | **cut short**. Every promise held until then |
| power cuts and torn writes | 3672004637 | 39 minutes | 124,274 | **cut short** in its fourth episode. Every promise held until then |
| `upgrades` from 937884c9, with real clients | 2325820325 | 12 minutes | 23,093 | **failed** `Progress` by slow pulls, and `Status` by [the load's mistake](../bugs/tools/bug-checker-takes-a-refused-aging-for-a-suspend.md) |
| the same, with that mistake mended | 2325820325 | 10 minutes | 36,332 | every promise held |

- The second run finished 18 episodes, and each of these kinds at least once: `mixed`, `zones`, `overloads`, `damaged-objects`, `moves`, `metered`, `undeletions`, `bad-disk-caches`, `ending-tokens`, `bad-tiers` and `cancellations`.
- The third finished only one each of `mixed`, `power-cuts` and `two-old-log-disks`. It then spent 33 minutes [in `bad-disk-caches`](#a-slow-writer-never-gets-the-disk-cache), under load and with no fault.
- Those two were stopped to free the machine, so neither read its databases from cold or looked for leftovers. Both had a raised priority for four minutes.
- A record that is cut off lacks the requests that were under way, so the checker flags their commits as unexplained. Each record was therefore checked as of 120 s before its end, with the writes then under way counted as unanswered.
- The last run rolled a node forward 46 times and back 31 times, and then finalized. Four published clients made 455 pulls, and each file was checked whole. Its pass doesn't undo the slow pulls of the run before it.
- A trial on an earlier build found [another mistake of the load's](../bugs/tools/bug-checker-misreads-the-drivers-network-errors.md). All these runs had its fix.

### Embedded replicas that never finish

In both failures, the replicas of `@libsql/client` and Python's `libsql` didn't end one pull in 120 s, beside a writer that seldom rested. Turso's sync, which takes one request, went on pulling the same database in a median of 3.2 s in one run and 2.7 s in the other. Two earlier pulls of over 90 s ended as soon as the writer paused.

We infer that this is [the known issue](../../docs/known-issues.md#embedded-replicas) of a replica that takes 3 s for each answer. The record doesn't have the replicas' single requests.

### A slow writer never gets the disk cache

The episode's writer made 317 commits of 40 rows, and none failed. Each took 5.7 s on average, of which 5.1 s were waits for pages. No compute had opened its disk cache when we looked, after 49 commits.

By the code, that compute's database must miss 128 pages within 10 s before it gets the disk cache or gathers its small writes' leaves. At this pace it missed about 70. So we infer that a writer whose misses are slow enough stays below the threshold for that very reason. That wasn't tried on a quiet machine.

## A record against the promises

A second, independent load recorded 7,355 commits and 3,387 reads in five minutes, under 45 faults, with seed 2826241075. No promise broke. Its checker then caught all 34 corruptions that were planted in that record.

Between them, the records cover the five main [promises](../../docs/promises.md), branches and restores, local copies, changed rows, streams, tokens, lists, quotas, usage, previews, migrations, vectors, disk tiers, the disk cache, moves and upgrades.

No record covers these, which have only their own tests:

- **The catalog:** lost or forgetful disks of most members, rebuilds, old buckets, and long outages.
- **Real clients** under `lost-gateways`, and a full or stalled disk cache.
- **Teams:** shapes, budgets, blocks and the audit log.
- **Security:** roles, confinement, TLS and the rotation of secrets.
- **The rest:** `accept-loss`, wrong clocks, `DROP TABLE`, databases that crash computes, real stores, and every figure of time or memory.

## New seeds

| simulator | seeds | result |
| --- | --- | --- |
| the log's | 10,000 in each of its eight ranges, from 103329000 within each | all 80,000 passed |
| the whole | from 103329000, five at a time for 23 minutes | no failure was reported. It was stopped, and so gave no count |

## The README

At 59a27ccf, in a fresh clone, `cargo run --release -p tidewell -- up` served a cluster, and the steps under "Try it" printed their row. The build reused some dependencies, and the steps used `target/release/tidewell`.

**Not run here:** `cargo install`, from the folder or from a git URL, and the README's command for the tests.
