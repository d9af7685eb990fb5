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

**Still open** for a transaction of over a quarter of `--ingest-mb`, if even the makeshift checkpoint needs what is damaged. Two tests try it there, and it fails. That is a sheet of the directory, or a page from which an earlier commit, by way of a cached copy, moved
bytes into a page that also has some of another group's. A stored difference copies only from its own group, so that page needs an image, and none can be made. Letting the restore skip the transaction would drop acknowledged
history on the word of damage that may yet be mended. Storing the pointer itself would take a new format for epochs, branches and the ledger.

**Tests.** `storage_faults::lost_objects::a_restore_gets_past_a_damaged_block_despite_later_commits`, `…_despite_a_later_large_transaction` and `…_despite_a_transaction_larger_than_memory`. The layers' `makeshift.rs`,
in which `a_large_transaction_is_stored_though_a_page_is_made_from_a_damaged_group_and_another` and `…_though_a_sheet_is_damaged` are expected to fail, and `no_damaged_object_causes_a_panic_or_a_wrong_page`.
