# A commit's witness shares a disk with one of its log nodes

[The journal](../../decisions/commits/third-witness.md) had it first, as a cost.

**How it showed.** A database's compute and page server ran on the machines of two of its log nodes, and the third was down. Both machines went back to recent copies of their disks. Ten commits were gone with no report, although other machines could have kept the receipts.

**Cause.** Witnesses and their stand-ins were chosen with no regard to the segment's members.

**Fix.** One function chooses them. Where two machines outside the segment run a compute or a page server, only such machines are witnesses. Where one does, it is asked beside the usual two.

**Why it is safe.** An answer still waits for a synced receipt, and nothing relies on who keeps one.

**Left.** With fewer than two such machines, a witness on a member's machine still releases the answer. Three machines would otherwise stop when one dies, and four when another's disk is full as well.
A receipt's disk can also be lost with both log disks. No disk then knows of the commit, so nothing can report it. A fourth witness would only move that to four disks.

**Cost.** A late commit's receipt may cross the network where it used to stay on its machine. If both stand-ins fall silent with the late member, the answer waits until they are known to be dead.

**Tests.** The scenes in `witnesses`. The one with three lost disks is expected to fail.

## A warning, later

An independent tester showed the loss on three machines, where nothing had warned of it. `nodes list` and the console now do, whenever some segment could have fewer than two computes' or page servers' machines outside it. The test is `the_list_warns_while_receipts_may_share_the_log_nodes_machines`.
