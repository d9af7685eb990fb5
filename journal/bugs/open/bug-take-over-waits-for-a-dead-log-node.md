# After a power cut, a take-over waits for a log node that doesn't return

Waiting stays the default. [A command and a timer](../../decisions/catalog/going-on-without-nodes.md) now end the wait, and the script and expected failure below have become ordinary tests.

Two fixes were built and run, and each broke a promise. Found by an independent test of the log and the catalog.

**How it shows.** Every machine loses power, and one log node stays dead. Databases that were awake on it give 503 until it is back or retired. The error names the node, and the command `tidewell nodes retire NAME`.

**Cause.** A restarted node can't tell an old disk from a good one, so its answer to a seal isn't trusted, and then every member must answer.

**First attempt: let the two disks vouch for each other.** After 4 s the take-over went on if both answers came from the members' own disks, showed no bad frame, and had the same last record and commit point.
The script's database then served after 4.3 s. But we committed ten rows on A and B while C was down, cut the power, put B's disk back, and started A only after the take-over had decided. The rows were gone, though A had them all, where the wait keeps them.
That is a loss to one bad disk. The log simulator finds it too if the 4 s are left out, and that rule is now among its [teeth](../../../crates/checks/sim/teeth.toml).

**Second attempt: commit only on all three.** Any two disks then hold every commit twice, so the take-over needs no third answer. A writer left a silent member by rolling over. The script's database served at once, and 5,000 seeds of the log simulator lost nothing.
But it moved the wait to more common faults. One insert took:

| fault | as shipped | on all three |
| --- | --- | --- |
| a log node is paused | 4 ms | 654 ms |
| one of only three log nodes is dead | 5 ms | no answer in 10 s |
| a log node is dead, and the catalog is down | 3 ms | no answer in 10 s |

**Why no fix keeps the promises.** They let a writer, A and B commit with nobody else, and they let B's disk go back. So let them commit, cut the power, and put B back while A and the writer's machine boot slowly. Every node that runs then holds just what it would if A were dead and no commit had been made.
Whatever goes on in the second case loses the commit in the first. So B can't prove that its disk is current, by anything that it stores or tells others:

- Seals, handles or a counter on its disk go back with the disk.
- A counter in the catalog lags, or else puts the catalog on the commit path.
- A mark in the machine's memory would outlast a crash of the process, but not a power cut. A writer that is alive gets past such a crash already.
- The writer's [receipts](bug-two-old-log-disks-lose-commits.md) can show a loss, but not that there is none. They lag too, and may lie on the same disk as B's log.

Only an operator knows whether A is slow or lost. `known-issues/take_over_waits_for_a_dead_log_node.py` shows the wait.
