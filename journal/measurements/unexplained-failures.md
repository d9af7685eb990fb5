# Failures that nobody had explained

An independent reader of this journal listed 21 failures with no known cause. This page says what can be said of each.

The runs used release builds of 7bae59b3 and 6323f7b3, on one machine of 32 cores at a load of 50 to 100. Each was made once, unless it says otherwise.
The first failures' logs are gone. So a run shows that a cause gives the same symptoms, and it is always an inference that the first failure had that cause.

## Those that could be a loss, a wrong answer or a hang

**Stuck suspends and long waits [after a zone's loss](full-size.md).** The suspends are explained, and the waits in part.

- Run: one log node is 0.1 s late while 60 databases wake, and a zone is then lost. On 7bae59b3, seven waited for an operator. On 6323f7b3, all answered. [That bug](../bugs/0.3.0/bug-lost-zone-stops-databases.md) gave its finder the same refusal of `suspend`, and the same stuck roll-over in the leader's log.
- Inferred: the waits came from [queued roll-overs](../bugs/0.3.0/bug-commits-wait-behind-roll-overs.md), and from [calls to the lost leader](../bugs/0.3.0/bug-wakes-go-back-to-the-lost-leader.md). The first was too large to run here.
- Run, with no verdict: of 2,000 wakes around the leader's loss, 47 took over 4.5 s on 7bae59b3. On 6323f7b3 that script **failed** too, with 23 and then 12. But its control took up to 3.9 s, so this machine can't tell. It needs a quiet one.

The run at full size needs real machines, and half of its commits were never read back.

**No commit of 14 MB [on slow log disks](../bugs/log/bug-patience-outlasts-a-slow-spell.md).** Writers [left for the same nodes](../bugs/0.3.0/bug-slow-writers-leave-for-the-same-nodes.md), and sent their records again. Run, with 16 writers at 1 s a write:

| build | databases that committed in 120 s | each log node wrote | lost |
| --- | --- | --- | --- |
| 7bae59b3 | 3 | 330 MB | none |
| 6323f7b3 | all 16, by 77 s | 221 MB | none |

**An [endless drain](../bugs/rebuilds/bug-drain-never-ends-after-a-rebuild.md) that came and went.** There was [a second way](../bugs/0.3.0/bug-drain-counts-records-kept-for-a-rebuild.md), which also takes a rebuild on an old bucket.
Run: on 7bae59b3 a drained log node still showed three databases after 75 s, and on 6323f7b3 the drain ended. The first case was a page server's, which now restarts at a rebuild. The random model wasn't run again, so a third way isn't excluded.

**Branches by time that [began four commits early](../decisions/code/fault-run.md#the-long-runs).** Run: 200 commits, 4 ms of pause apart, were looked up by the client's time just after each answer. With one clock, all 200 were exact on both builds.
With 17 ms taken off the client's time, over 190 were one to three commits early, and none was late. So a small difference of clocks is enough. That those machines had one is still inferred.

**A repeated `COMMIT` that [got `SQLITE_UNKNOWN`](../bugs/transactions/bug-repeated-commit-finds-no-transaction.md).** Which of the two fixed causes it met can no longer be learnt. Each has a test.
A search for more found [a relative](../bugs/0.3.0/bug-repeated-release-is-refused-though-it-committed.md). Run: on 7bae59b3 a repeated `RELEASE`, script or stored `COMMIT` got `UNAVAILABLE`, and a payment was stored twice. On 6323f7b3 each got `OUTCOME_UNKNOWN`, and it was stored once.

**No commits after a power cut, with a log node and a catalog member left down.** That is [the documented wait](../../docs/recovery.md#after-a-power-cut), and a known issue.
Run, with 60 writers: all waited on both builds. On 6323f7b3 the refusals named the member, and all served within 3 s of retiring the two nodes, with all 1,320 acknowledged commits. With `--give-up-after-ms 15000` they served unaided.

**Five partial cuts of six that weren't routed round, and [one more in cuts of 60 s](../decisions/operations/link-health.md).** The script's relay reads all of the machine's sockets at each new connection, and carries nothing meanwhile.
Run on 6323f7b3, with a compute cut from the log: beside about 10,000 sockets, commits stopped for 20 s. In a network namespace of its own, they stopped for 0.9 s. All six cases passed the script's limit, that one only just.
That the single failure in cuts of 60 s had this cause is inferred. A [used-up budget for detours](../bugs/nodes/bug-silent-node-uses-up-the-detours.md) may have added to it.

**Failures of `Progress` [on busy machines](../decisions/code/fault-run.md), with 113 s and no commit in one.** Not run again. Their writers got `SQLITE_BUSY`, and none got a wrong answer.
Inferred: one transaction kept the write lock while it fetched pages with [too little CPU](../decisions/commits/starvation.md). That is a known issue, and no fix is claimed.

**Fourteen failures among 256 scripts, of which three lasted.** Their names weren't recorded, so the scripts were run again. See the last section.
Two that failed and then passed were named. The outage of the store, shortened to 30 s, passed on 6323f7b3 beside 500 writers. The storm with a fault judges a p99 of 1 s, and wasn't run on so busy a machine.

**A scene that [ended with no output](waiting-tests.md#a-scene-that-ended-with-no-output).** Still unexplained, and not run again. Its entry excludes a bad access, a panic and a lack of memory, and 65 more runs passed. A signal from outside remains a guess.

**Hangs under [a trial patch](../decisions/wakes/shared-connections.md) that faked the log nodes' answers.** Still unexplained. The patch was never part of the system, and the same build ran without it.

## Slowness only

None of these lost a commit or gave a wrong answer. They weren't traced or run again.

| what was slow | what it needs |
| --- | --- |
| wakes beside a team's cold queries, and the rebuild of 40,000 copies | a quiet machine. A regression still isn't excluded |
| a cold scan after a ping, on one seed of its scene: nine trips in place of five | a trace of seed 20 |
| [a wait of 7.4 s](../decisions/operations/upgrades.md) in a rolling upgrade, whose trigger is fixed | a quiet machine. [Calls to the lost leader](../bugs/0.3.0/bug-wakes-go-back-to-the-lost-leader.md) may explain the 3 s after the election, but not the election |
| [wakes of 11.8 s](../bugs/nodes/bug-wakes-are-slow-after-a-death-in-a-storm.md) on 18 machines | real machines |
| [a few wakes of over 40 s](many-machines.md) on 300 | real machines |
| [thirty hot writers' p99](../decisions/commits/ten-hot-writers.md) of 3 to 5 s | real machines |
| [warm wakes' p99](../decisions/wakes/few-peers.md) of 653 ms on 111 | real machines |
| [one storm](../decisions/wakes/hot-spots.md), [a run of joins](../decisions/wakes/joins.md), and [`sensors`](../decisions/storage/loading.md) | a quiet machine |
| [blobs' p99](../decisions/commits/ten-hot-writers.md) of 75 ms, and [writers and warm wakes](final-figures.md) beside 3674eee's | a quiet machine |

## The scripts of earlier bugs

Of the 239 scripts of bugs that were fixed before 7bae59b3, 179 were run on 6323f7b3, the lightest first, and 178 passed. There was no time for the other 60.

One **failed**, and passes on 7bae59b3. It starts a log node's folder under a new name, retires the old name, and waits for the new one to be healthy. A folder now keeps its name on purpose, so the new name never appears.
A copy that retires nothing, and checks the same commits after the same rebuild, passes. So does the script's control.

## Under a load of over 200 on 32 cores

At d32bbf74, three tests failed while builds and other tests shared the machine. Nothing was changed for them.

- The short fault run (seed 3077365880) failed `Progress`: two full reads got no answer in 120 s. Both databases were read whole right afterwards, in 19 s each.
- In the run with real clients, `@libsql/client`'s replica printed a line that wasn't JSON, while other first pulls got 503. Its line wasn't kept. A creation took 35 s in that run.
- `readers_that_scan_or_sort_are_all_answered` got `SQLITE_NOMEM`, which has since been [explained](../bugs/0.3.0/bug-last-readers-of-a-crowd-run-out-of-memory.md).

Neither fault run lost a commit or gave a wrong answer, and both passed at a load of about 50, the first on another seed. That too little CPU caused all three is inferred.

## Under a load of 300 to 540

At 92da1429, the whole check ran beside two long fault runs, the simulators and the reproductions. Seven tests failed by a time limit, and nothing was changed for them.

| tests | how they failed |
| --- | --- |
| four of `aimed` | Only `Progress` broke: full reads or replicas' pulls didn't end in 120 s |
| `a_hot_writer_builds_on_no_wrong_page…` | It was still reading and committing when its 1,200 s ran out |
| `disks::gateway::failing` | A read got 503 while its database moved, under a hold of 3 s |
| `writers_that_outrun_the_cpu…` | A writer got `SQLITE_BUSY` after 30 s, where it should have been refused sooner |

By a sample of processes, all the test clusters together had about five cores. That this caused all seven is inferred. An eighth failure was [a real bug](../bugs/nodes/bug-crashed-compute-cannot-report.md).
