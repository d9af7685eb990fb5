# Usage counted a commit that was lost

The simulator found it (seed 1022104): the log's disks stalled and then lost power, and the usage had 12 commits of 11.

**Cause.** A compute counted a commit when it queued it, and reported that to the catalog each minute.

**Fix.** A record now counts once the log has committed it. Only a suspend counts what is still queued, since the catalog records it after that has committed.

**Cost.** Nothing.

**Test.** The scene `a_commit_that_is_lost_before_it_is_acknowledged_is_not_in_the_usage`.
