# A checkpoint wiped the last good copy of a pack

An independent tester found it. The store garbled a pack, and a client committed to rows of it that the tier had. The checkpoint found the damage, and that commit then gave `DAMAGED` for good.

**Cause.** A checkpoint fetches near blocks as one range. When the store's answer failed a seal, the tier forgot that whole range, with the good blocks that it had had before. No remnants were left to save.

**Fix.** After a bad answer from the store, the tier forgets only what that answer added. It costs a look at the tier's index for each fetch.

**A wrong guess.** The first scene garbled every pack, and failed with the fix too. It now garbles one, as the tester's script does.

**Test.** The scene `a_checkpoint_that_finds_the_damage_leaves_the_tiers_good_blocks`.
