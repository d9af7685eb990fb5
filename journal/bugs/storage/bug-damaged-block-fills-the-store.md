# A damaged block filled the store

An independent test of storage flipped one bit in a stored block, and updated its table. The database of 62 MB had 600 MB in the store a minute later.

**Cause.** The checkpoint uploaded packs until it met the block, and began again within seconds, with new ids.

**Fix.** [A failed attempt's objects are deleted](../deletion/bug-failed-upload-leaves-strays.md). After damage, checkpoints pause for a time that doubles up to 2 minutes. Records go up meanwhile, so the log is trimmed, and a restore can get past them.

**Cost.** Once the object is put back, the next checkpoint may be 2 minutes away.

**Test.** `a_checkpoint_that_keeps_meeting_a_damaged_block_leaves_nothing_and_the_records_are_uploaded`.
