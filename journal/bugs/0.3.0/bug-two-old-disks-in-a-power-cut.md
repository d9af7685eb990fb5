# Two old log disks hide a commit from just before a power cut

The journal had it first, and an independent tester showed it on real processes.

**How it showed.** A row was acknowledged while its third log node was paused, and every node was killed at once. The other two came back on copies from just before it. The row was gone, and nothing said so.

**Cause.** Stamps and receipts were both written after the answer, by up to 0.2 s.

**Fix and cost.** The answer waits for [a third witness](../../decisions/commits/third-witness.md).

**Tests.** `commits_that_two_old_disks_lose_in_a_power_cut_right_after_them_are_reported`, which was expected to fail, and `no_read_shows_a_commit_that_only_two_disks_know_of`.
