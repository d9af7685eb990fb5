# Unchanged pages raised the position

An independent test of the SQL engine found it. On a compute with a full cache, a transaction that updated 16 MB and rolled back to its
savepoint was a commit.

**Cause.** A written page was dropped from a commit only if its old image was still cached, and spilled pages were never compared.

**Fix.** If no page is known to differ, the commit reads old images until one does.

**Cost.** A commit none of whose old images is cached waits for one page, under the lock. One that changed nothing waits for them all.

**Test.** `storage::pages_that_end_as_they_began_are_no_commit_though_their_old_images_are_not_at_hand`, in the engine's tests.
