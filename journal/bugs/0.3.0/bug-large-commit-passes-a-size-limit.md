# A large commit passed a size limit

**Found by** an independent tester. A commit of 60 MB landed seconds after a limit of 1 MB had been set.

**Cause.** The limit was checked before the upload, and before any wait for room on the log nodes.

**Fix.** `Turn::admit` checks it again beside the blocks, after the last wait. Every commit and restore passes there.

**Cost.** One more look at the row for each commit.

**Test.** `size_limits::a_large_commit_keeps_to_a_limit_that_is_set_during_its_upload`.
