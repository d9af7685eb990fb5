# A rebuild hid lost commits after log nodes had come and gone

An independent tester found it.

**It showed** in a recovery from an old copy of the bucket. The report named only the databases whose lost commits had been on log nodes that were still there, and held nothing.

**Cause.** A log disk's notes of uploads go with it, and the census didn't know that those disks had existed.

**Fix.** No name leaves [the roster](bug-rebuild-drops-commits-of-late-log-nodes.md). A disk that came after the backup, and is retired or replaced, counts as an unread machine. With two, the report warns of unseen losses, and the rebuild holds. It records those nodes, so the next one has no doubt on their account.

**Cost.** Every change to a log node's record is now backed up, even in an idle cluster.

**Test.** The scene `old_buckets::log_disks_that_came_and_went_since_the_backup_leave_a_doubt_once`.

**Left.** A rebuild can wait for the log node that was retired last, probably because the rosters hadn't heard of that. The tester's script then gives no verdict. An independent tester got past the wait with `--rebuild-without`, as `nodes list` advises, and the loss was then reported.
