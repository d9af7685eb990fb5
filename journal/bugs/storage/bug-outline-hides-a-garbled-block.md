# An outline hid a garbled block from a commit

An independent test flipped a bit of one leaf in the store, and then updated a row in another leaf of that block. The commit was acknowledged. After an eviction the row gave `DAMAGED`. 937884c9 read the block whole, and refused the commit.

**Cause.** A [single leaf](../../decisions/wakes/single-leaves.md) passes its own checksum, and nothing reads its block's seal until a checkpoint does. A small commit stays in the head as a record, so it may get none. A server with no outline reads the block whole, and fails.
The commit itself is stored, and so is its leaf.

**Fix.** Whatever can be read alone with an outline can now be read without one. When a whole read meets damage, the server checks the bottom block's slots against the directory, as an outline's maker does, and takes the leaf if it matches its own checksum.
That read reports the damage, so later commits are refused as before. Slots of other blocks can't be checked without their seal, since a lost slot would uncover an old image. So such a block is only taken from the store whole, which costs bytes but no round.

Reading each block whole before a commit was the other way. It would add a round of 175 ms to most first writes.

A garbled slot or interior page is still hidden by an outline that was made before the damage. A tier hides a garbled block in the same way, and that is the same as damage just after the commit. But 0.3.0 had no such copy of an idle database, and refused the commit, so this part stays open. [A tester](../../measurements/storage-tested.md) met it with 9 of 37 commits.

**Test.** `a_commit_beside_a_garbled_leaf_outlives_the_foothold_that_hid_the_damage`. `known-issues/outline_hides_a_garbled_slot.py` shows the open part.
