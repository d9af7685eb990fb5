# A restarted catalog forgets that a log node has come back

A developer found it, while looking for other routes to [an unfinished drain](../0.3.0/bug-fence-passes-over-an-unfinished-drain.md).

**How it showed.** A drained log node started again, and took a commit with one other. The power failed, and two catalog disks went back to before its return, of which no witness had heard. Both log nodes were late. The fence counted one silent machine, and the commit was lost.

**Cause.** The fence takes its list of log nodes from a table that may be old. A new node, or a new disk under a retired name, was missed in the same way.

**Fix.** The leader records such a node as not ready. It takes work once two running log machines have a note of that command, or else once the backup has it.

**Why it is safe.** A catalog that has the command waits for the node. One that lacks it hears all other machines but one, so it finds a note and is rebuilt.

A change of leader once ended that wait. A new leader now holds back, in the same way, each log node that its table has as down.

**Left.** Two cases leave the old gap, until the backup or a second machine has heard: an arrival while fewer than two log machines run, and a store that is down when only the backup knows. In both, no second machine of the old table can take a note, and a restarted catalog may do without any one. To hold the node back until one can would keep new log nodes from a cluster that has lost its others, so that wasn't built.

**Cost.** Such a node takes work one sync later, or 4 s later beside stalled log disks.

**Tests.** The scenes `doubtful_wakes::a_log_node_takes_no_commit_while_the_catalog_could_forget_that_it_is_back` and `nor_does_it_once_the_leader_that_held_it_back_is_gone`. `nor_do_two_that_come_back_beside_a_single_log_machine` was expected to fail.

**On a real cluster.** An independent tester showed that gap in a rebuild. Two drained log nodes restarted while the store refused uploads and only one other log machine ran. All 12 commits that they then took were lost. A refused undrain had advised such a restart, and no longer does. From the cluster's version 9 on, such a node [waits for the backup](../../decisions/catalog/log-nodes-change-through-the-backup.md).
