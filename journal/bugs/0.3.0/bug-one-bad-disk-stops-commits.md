# One machine's bad disk stops reads and commits

An independent tester found it, soon after [the third witness](../../decisions/commits/third-witness.md) came in. No release had it.

**How it showed.** Three machines each ran a log node, a compute and a page server. One machine's syncs hung or failed. Each database with its compute and page server there answered no commit, and then no read.

**Cause.** The design counted the third member and the two witnesses as three disks. Here they were one.

**Fix.** Once a compute's write of its receipts has hung or failed for 0.2 s, it also sends them to computes or page servers of two other machines, until a write succeeds. It goes by its disk and not by each receipt's age, so only the first commit waits for a repeat.

**Why it is safe.** An answer still waits for a synced receipt. Take-overs ask every running compute and page server, and each of those checks whatever receipts it has, so nothing relied on who keeps one.

**Cost.** The first commit waits about 0.25 s. A stand-in [could at first share a disk](../open/bug-witness-shares-a-log-nodes-disk.md) with one of the two log nodes. It may keep its last receipt until the segment ends.

**Test.** `commits_go_on_with_two_log_nodes_while_both_witnesses_disks_are_stalled`.
