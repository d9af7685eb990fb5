# Hung log disks kept out the nodes that would replace them

An independent tester found it, in [the rosters](bug-rebuild-drops-commits-of-late-log-nodes.md).

**It showed** when all log disks but one hung under running processes. New log nodes never became ready, so nothing committed.

**Cause.** A new node waited for two running machines to write its name, and a hung one counts as running.

**Fix.** After 10 s, a machine that answers without the name counts as a dead one does: the new node goes on with the others. One that doesn't answer is still waited for, until the leader finds it dead.

**Cost.** That of going on beside dead machines. A rebuild misses the new node only if its backup lacks it, it is late, and no roster that is read has been written since.

**Later.** That fix could lose commits, so a new node [now waits until hung disks are retired](../../decisions/catalog/log-nodes-change-through-the-backup.md#the-note-is-required-too).

**Test.** The scene `node_names::one_hung_log_disk_keeps_out_no_new_node`, and the three after it.
