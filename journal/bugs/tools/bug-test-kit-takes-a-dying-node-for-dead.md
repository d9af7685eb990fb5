# The test kit took a dying node for a dead one

Found by CI, where `rebuilds::segments_and_databases_that_the_backup_lacks_are_recovered_after_every_node_has_died` failed once. In a loop it failed 3 times in 169.

**How it showed.** Both computes were killed and started again. The next insert got `OUTCOME_UNKNOWN`.

**Cause.** The test kit's, not the cluster's. It tells a node from another process with the same id by the words in `/proc/PID/cmdline`, which it took in several reads.
A killed process gives up its memory, and with it its words, before it closes its files. If that fell between two reads, the words ended before the node's folder, and the kit took
the process for another's. So `kill` returned while the compute still had its connections. The gateway sent the insert on one that was open, and `OUTCOME_UNKNOWN` is the right answer to that.

Any test that kills a node could meet it, also as a folder or a port that was still in use.

**Fix.** The kit takes the words in one read, which gives all or none.

A loop that killed a database's compute, polled without a pause and wrote at once got `OUTCOME_UNKNOWN` 17 times in 450. The words had been cut short 19 times. With the fix it got none in 600.

**Wrong guesses.** That the kernel closes a dead process's sockets late: in 300 kills, the peer always saw the end as soon as the process was a zombie. That the gateway's
[look for a hang-up](../nodes/bug-drained-node-shows-no-databases-too-soon.md) has a gap: the 600 writes above passed through it.

**Test.** The kit's own `a_killed_node_runs_until_its_process_has_ended`.
