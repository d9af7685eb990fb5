# A compute whose folder was emptied could no longer spill

An independent test of storage emptied a running compute's folder. Every large sort or transaction then got `SQLITE_FULL` until a restart.

**Cause.** `spill/` was made once, at the start.

**Fix.** The files have no names, so they now go in the data folder itself.

**Cost.** Nothing.

**Test.** `a_compute_whose_folder_is_emptied_still_sorts_on_disk`.

## It came back with confinement

Landlock's rule names the folder's inode, so a confined compute can't enter a folder that has replaced its own, even after it has started again in place.
A rule on the folder above would open other nodes' files. Ending the process needs a supervisor, and an unconfined helper would be a process more for each compute.
So such a compute first kept its spill files in memory, up to 256 MiB in all. Certificates [needed a helper anyway](../../decisions/operations/confinement.md#a-folder-that-is-replaced), and it now makes those files.
