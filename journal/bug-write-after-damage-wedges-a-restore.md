# One commit after a failed checkpoint kept a restore from getting past the damage

An independent test of storage found it.

**It showed** when a checkpoint had met a damaged block, and one more row or a large transaction was committed. A restore to a sound position was acknowledged, but never uploaded, and nor was anything after it.

**Cause.** Only one span of records before a restore went without a checkpoint. The failed checkpoint had closed its span, so the later row made a second, and the first was tried for ever. A large transaction is stored
only by a checkpoint, which builds on the one that fails.

**Fix.** Any number of spans of records before a restore go without one. While checkpoints meet damage, the page server reads a large transaction back and makes an ordinary record of it, which goes up with the others.

**Cost.** An epoch that ends in a restore can have more records, so reading its last positions takes longer. Such a transaction is held in memory until a checkpoint or a restore gets past it.

**Still open** for a transaction whose pages take over a quarter of `--ingest-mb`, or once such databases hold half of it. Letting the restore skip it would drop acknowledged history on the word
of damage that may yet be mended. Storing the pointer itself would take epochs, branches and a ledger that can name a large transaction's objects. Neither was built.

**Tests.** `storage_faults::lost_objects::a_restore_gets_past_a_damaged_block_despite_later_commits` and `…_despite_a_later_large_transaction`. `…_despite_a_transaction_larger_than_memory` is expected to fail.
