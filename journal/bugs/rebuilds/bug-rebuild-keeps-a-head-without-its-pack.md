# A rebuild kept a head without its pack

An independent test of [the fix that keeps a branch's packs](bug-rebuild-from-the-log-deletes-a-branchs-packs.md) found it, and it came in with that fix.

**It showed** when the store had lost a pack of a parent's only head, and a branch that the backup lacked named that pack. The rebuild kept the head and reported nothing, and the parent gave `DAMAGED`, though the log nodes had every commit.

**Cause.** A head whose ledger listed a branch's packs was never passed over for the log, whether or not the store had them.

**Fix.** A branch's packs are now [held whichever head is chosen](bug-rebuild-sweeps-packs-that-no-chosen-head-has.md), so branches no longer bear on that choice. The report asks the store's listing, and so names the branch.

**Cost.** None. A rebuild reads ancestors' heads once again, and not twice.

**Test.** `catalog_recovery::branches::a_parent_whose_packs_are_lost_comes_from_the_log_though_it_has_a_branch`.
