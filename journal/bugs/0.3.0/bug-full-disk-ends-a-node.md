# A full or failing disk ended a log node or a catalog member

The manual had it as a limit.

**It showed** without a supervisor: the node stayed down after its disk had room again.

**Cause.** After a failed write nobody knows what the files hold, so the process ended and left the reading back to the next one.

**Fix.** The node starts that next process itself, in place, and does so again while a start fails for the disk. Going on in the same process was rejected, since a failed sync may have dropped pages that a second one reports as written. Damaged files still end a member.

**Cost.** A member on a disk that stays full starts, and logs that, four times a second.

**Tests.** The scenes `full_disks::a_log_node_outlives_a_full_disk` and `a_catalog_member_outlives_a_full_disk`. The first met a failed write only if one came before the node had seen its disk full. Its writes now go at once, and it checks that one failed.
