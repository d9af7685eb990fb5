# An outline hides a garbled block from a commit (open)

An independent test flipped a bit of one leaf in the store, and then updated a row in another leaf of that block. The commit was acknowledged. After an eviction the row gave `DAMAGED`. 937884c9 read the block whole, and refused the commit.

**Cause.** A [single leaf](../../decisions/wakes/single-leaves.md) passes its own checksum, and nothing reads its block's seal until a checkpoint does. A small commit stays in the head as a record, so it may get none. A server with no outline reads the block whole, and fails.
The commit itself is stored, and so is its leaf.

**Not fixed.** Reading the block whole before each commit would give up most of what single leaves gain for a first write.
A server whose whole read fails could instead check the slots against the directory, as an outline's maker does, and read the leaf alone. That would change what every read of a garbled block gives, and it was not built.

**Test.** `known-issues/outline_hides_a_garbled_block.py`.
