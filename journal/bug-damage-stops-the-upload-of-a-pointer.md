# Damage stopped the upload of a large transaction or a restore

The journal listed both: [a damaged sheet or mixed page](bug-write-after-damage-wedges-a-restore.md) before a large transaction, and [damage just after a restore's rehearsal](bug-second-restore-skips-its-rehearsal.md). Nothing later was uploaded, not even a restore to a sound position.

**Cause.** Only a checkpoint could store such a commit, and every checkpoint reads older objects. A page server couldn't even apply a restore whose target's head was lost.

**Fix.** Storing a commit reads no older object. After damage, it goes into the head's log as several entries at one position: its blocks, and a pointer. The ledger owns those like any chunks, and readers lay them over the snapshot. Heads keep a logged restore's target for as long as it lacks its checkpoint.
A restore's unreadable target fails only the reads that reach it, and each tries it again. A later restore needs no checkpoint of anything before it. This replaces unpacking and makeshift checkpoints.

**Cost.** A new format, `TWpt`. Until the cluster has version 8, such an upload waits. The transaction's blocks are uploaded once more, one object for each MiB.

**Tests.** The layers' `pointers.rs` and their model, and the scene `a_restore_whose_target_is_lost_after_its_rehearsal_holds_up_no_upload`.

**Left.** No branch or copy can start from a restore that never got its checkpoint, and it can be read only while its target is in the history. If the store loses a large transaction's own upload before a page server has read it, uploads wait until that is back.
