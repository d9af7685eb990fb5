# Damage stopped the upload of a large transaction or a restore

The journal listed both: [a damaged sheet or mixed page](../storage/bug-write-after-damage-wedges-a-restore.md) before a large transaction, and [damage just after a restore's rehearsal](../storage/bug-second-restore-skips-its-rehearsal.md). Nothing later was uploaded, not even a restore to a sound position.

**Cause.** Only a checkpoint could store such a commit, and every checkpoint reads older objects. A page server couldn't even apply a restore whose target's head was lost.

**Fix.** Storing a commit reads no older object. After damage, it goes into the head's log as several entries at one position: its blocks, and a pointer. The ledger owns those like any chunks, and readers lay them over the snapshot. Heads keep a logged restore's target for as long as it lacks its checkpoint.
A restore's unreadable target fails only the reads that reach it, and each tries it again. A later restore needs no checkpoint of anything before it. This replaces unpacking and makeshift checkpoints.

**Cost.** A new format, `TWpt`. Until the cluster has version 8, such an upload waits. The transaction's blocks are uploaded once more, one object for each MiB.

**Tests.** The layers' `pointers.rs` and their model, and the scene `a_restore_whose_target_is_lost_after_its_rehearsal_holds_up_no_upload`.

**Branches and copies** were at first refused at a restore that never got its checkpoint. They now copy the packs of its target, and get all that differs from those as one large transaction in their log.
A branch can't share those packs, since its pin doesn't hold them, so it costs what a copy does. `branches_and_copies_start_from_a_restore_that_has_no_checkpoint` shows it.

**Left.** Such a restore can be read only while its target is in the history. [A lost upload](bug-commits-go-on-over-a-lost-large-upload.md) has its own fix.
