# Two copies of a local cluster that started together mixed

Found by an independent test of the fixes to the log, links and drains.

**How it showed.** `tidewell up` ran on a folder and its copy at once, or on the copy while the original was paused. Neither was refused, and one folder then lacked 394 of 817 commits.

**Cause.** [The first guard](bug-copied-folder-loses-the-originals-commits.md) looked once, before any node listened, and took silence for absence.

**Fix.** `up` holds a lock for each of its catalog's addresses, named by that address and a checksum of the secret. The locks are abstract Unix sockets, so they hold while `up` is paused, and end with it.

**Cost.** None. The first guard's wait of up to 3 s is gone.

**Test.** `up::a_copy_of_the_folder_is_refused_beside_its_running_cluster`, which pauses the original's nodes.
