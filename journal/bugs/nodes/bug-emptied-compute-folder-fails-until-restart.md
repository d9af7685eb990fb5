# A compute whose folder was emptied could no longer spill

An independent test of storage emptied a running compute's folder. Every large sort or transaction then got `SQLITE_FULL` until a restart.

**Cause.** `spill/` was made once, at the start.

**Fix.** The files have no names, so they now go in the data folder itself.

**Cost.** Nothing.

**Test.** `a_compute_whose_folder_is_emptied_still_sorts_on_disk`.
