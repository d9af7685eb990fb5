# The lock holder's batch waited behind its waiters

Found by an independent test of teams and limits. Sixteen loaders each sent `BEGIN`, two batches of 4 MB, and `COMMIT`. No writer
moved for 30 s, and ten of them failed.

**Cause.** The fix for requests of many steps gave all of a team's held streams one share. A deferred transaction is held before it
has the write lock, so its batch took room and then waited for the lock. The holder's next batch queued behind those, and its
transaction was aborted as idle.

**Fix.** Streams that hold a write lock have a share of their own. Letting them skip the wait was the first idea, but a team with
many databases could then fill a compute again.

**Cost.** A third `--buffer-mb` at worst. A batch that commits and then waits for the lock again [needed a further fix](bug-batch-after-a-commit-holds-up-the-next-writer.md).

**Test.** `isolation::compute_shares::the_lock_holders_batch_does_not_wait_behind_those_that_wait_for_its_lock`.
