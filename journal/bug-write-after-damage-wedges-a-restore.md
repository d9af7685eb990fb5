# One commit after a failed checkpoint kept a restore from getting past the damage

An independent test of storage found it.

**It showed** when a checkpoint had met a damaged block, and one more row was committed. A restore to a sound position was acknowledged, but never uploaded, and nor was anything after it.

**Cause.** Only one span of records before a restore went without a checkpoint. The failed checkpoint had closed its span, so the later row made a second, and the first was tried for ever.

**Fix.** Any number of spans of records before a restore go without one.

**Cost.** An epoch that ends in a restore can have more records, so reading its last positions takes longer.

**Still open.** A large transaction between the damage and the restore has the same effect. It is stored only by a checkpoint, which builds on the one that fails. Skipping it would leave a position of the
history that can't be read, which heads have no way to say, so that wasn't built.

**Tests.** `storage_faults::lost_objects::a_restore_gets_past_a_damaged_block_despite_later_commits`, and `…_despite_a_later_large_transaction`, which is expected to fail.
