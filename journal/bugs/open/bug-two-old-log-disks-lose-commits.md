# Two log disks that go back lose commits with no report

[Stamps](../../decisions/commits/disk-stamps.md) have since narrowed this to recent copies. Fixed wherever another disk or process has a record of the commits. Found by an independent test of the log and the catalog.

**How it showed.** One member is down while ten rows commit. All machines lose power, and the other two members' disks are put back to before those rows. The database started without them, and nothing said so.

**Cause.** A commit was recorded on two log disks and nowhere else, until it was uploaded. A third member that has it has always saved it, since a take-over that can't trust two answers waits for all three.

**First fix: ask the page server.** If only the log nodes and the compute restarted, the page server still had the rows in memory. The take-over didn't ask, and served the old state. The page server then uploaded
its later head, and the database was left giving 503. Now a take-over with fewer than two trusted answers asks the page server how far it has followed. If that is past the log's end, it raises `CommitsMayBeLost`, and waits for the upload,
which saves those commits. It costs such a take-over one call, or a second if the page server is silent.

**Second fix: receipts.** That left a power cut, and a page server that a later independent test paused. We first argued that nothing could be done, since every disk then holds what it would if the rows had never been sent.
That was true only because nothing else wrote them down. Now, while a member misses commits, their compute keeps the commit point on its own disk. A take-over tells every compute where it has ended the segment, and one with
a later receipt reports the loss, even if it starts hours later. The rows are gone either way, so it reports and doesn't refuse.

A test of that fix restarted the compute that had taken over before the other was back, and [the report was lost](../log/bug-receipt-is-never-asked-for-after-a-restart.md).

A longer wait for a silent page server would save little: the catalog soon replaces it, and it can then upload nothing.

**Cost.** Nothing while all three members keep up. Otherwise a compute writes and syncs one file up to 20 times a second, about 40 bytes for each such database, and asks the catalog about them once a minute. No commit or take-over waits for that.

**Tests.** The scenes `lost_copies::commits_that_two_old_disks_*`, with `one_old_disk_in_a_power_cut_loses_nothing_and_reports_nothing` beside them. The log simulator requires that no receipt is ever past a take-over's end, which would be a false report.

**An attempt on the last moments.** A receipt is written after the answer, up to 0.2 s later, so a power cut can take the first one. We [made every commit wait for its third copy](bug-take-over-waits-for-a-dead-log-node.md) instead, and commits then stopped beside one dead log node.

**A second attempt: wait for the third copy or a synced receipt.** The writer asked for a receipt once a member was cut off or 40 ms behind, and answered when it had either. That closed the gap, and every other scene passed.
But a commit then needs a third disk, where it is promised to need two. One insert took this long in the simulator, as the median of 50:

| fault | as shipped | waiting |
| --- | --- | --- |
| none | 0.9 ms | 1.2 ms |
| a log node is paused | 1.2 ms | 1.3 ms, and 44 ms at worst |
| one log disk takes up to 30 ms | 1.1 ms | 23 ms |
| a log node is dead with no spare, and the compute's disk takes up to 100 ms | 1.0 ms | 151 ms |
| the same, with the compute's disk stalled | 1.0 ms | no answer in 10 s |

So it was not kept: it stops commits, for a report that saves no row. A wait with a time limit would keep the other costs and narrow the gap, and was not built.
[A third attempt](../../decisions/commits/third-witness.md) closed the gap, and `slow_logs::commits_go_on_with_two_log_nodes_while_their_computes_disk_is_stalled` guards the last row.

**Third fix: room for receipts.** A compute whose disk was full saved none. Each of the two files now keeps 256 KiB from the compute's start, which holds about 6,000, and is written in place. Its scene is `..._though_their_computes_disk_is_full`.

**Fourth fix: room for untold ends.** A compute that took over couldn't save its ends on a full disk, so the report was lost if it restarted before the writer's compute was back. They are now kept as receipts are, with room for about 4,000.
That costs another 512 KiB on each compute and page server, and a second version of the list. Its scene is `..._though_their_take_overs_disk_is_full`. A disk that fails every write, or was full at the node's first start, still saves neither.

**What can't be fixed.** If the compute's disk is lost too, and the page server has restarted, every disk and process that knew of the commits has forgotten them. The cluster then holds the same bytes as if they had never been sent, and no rule can tell the two apart.
A further witness would only raise the number of disks that this takes.
