# A reset wiped a branch that had `block_writes`

**Found by** an independent tester. A restore of the same branch got `BLOCKED`.

**Cause.** Only computes enforced blocks, and a reset reaches none.

**Fix.** The catalog refuses the reset. The gateway does so too, before any work.

**Cost.** Lift the block before a reset.

**Test.** `previews::a_reset_is_refused_while_commits_are_blocked`.
