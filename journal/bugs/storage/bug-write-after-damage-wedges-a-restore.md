# One commit after a failed checkpoint kept a restore from getting past the damage

An independent test of storage found it.

**It showed** when a checkpoint had met a damaged block, and one more row or a large transaction was committed. A restore to a sound position was acknowledged, but never uploaded, and nor was anything after it.

**Cause.** Only one span of records before a restore went without a checkpoint. The failed checkpoint had closed its span, so the later row made a second, and the first was tried for ever. A large transaction is stored
only by a checkpoint, which builds on the one that fails.

**Fix.** Any number of spans of records before a restore go without one. While checkpoints meet damage, the page server reads a large transaction back and makes an ordinary record of it, which goes up with the others.

If it has no memory for that, it makes *makeshift* checkpoints up to that transaction, each after two ordinary ones have failed. One leaves pages in their groups and lays a block on each stack, so it needn't read the damaged block.
That stays in its stack, and putting it back still mends the database.

**Cost.** An epoch that ends in a restore can have more records, so reading its last positions takes longer. An unpacked transaction is held in memory until a checkpoint or a restore gets past it.
The pages that a makeshift checkpoint adds are grouped by number and not by tree, so a cold read of them can take a round more, until they are written again.

That still failed if even the makeshift checkpoint needed what was damaged. [Pointers in the log](../0.3.0/bug-damage-stops-the-upload-of-a-pointer.md) have replaced it, and unpacking too.

**Tests.** `storage_faults::lost_objects::a_restore_gets_past_a_damaged_block_despite_later_commits`, `…_despite_a_later_large_transaction` and `…_despite_a_transaction_larger_than_memory`.
