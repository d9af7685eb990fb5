# A rebuild swept the packs of a branch that the backup had

An independent test of [the fix for branches that the backup lacks](bug-rebuild-sweeps-packs-that-no-chosen-head-has.md) found it. 73f3dc6 has it too.

**It showed** when a parent's recorded head was damaged or away at a rebuild, and the head before it had the same commits as records. The parent got that one, and at its next write deleted the pack that its branch used.

**Cause.** The branch's pin kept its position, which in the earlier head held no pack. The test of whether a head undercuts a branch needs the recorded head, and passes without it.

**Fix.** Unless the chosen head was made from the recorded one, and that is there to compare, each branch's pin is placed again from its loan, by the same rule as a new branch's. One with no loan is unplaced.

**Cost.** A listing for each such pin, as after a rebuild from an old backup.

**Test.** `catalog_recovery::branches::a_branch_in_the_backup_keeps_its_packs_when_its_parent_gets_an_earlier_head`.
