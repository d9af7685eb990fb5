# A replica showed a restore before its busy primary

The fault run found it, and an independent test then showed it with no fault: on a compute whose cores were busy, 21 of 1,199 restores were seen on the replica and then not on the primary.

**Cause.** A restore or large commit moved the primary's tip in a task of its own, while the log told replicas by itself. Ordinary commits had a far smaller window, between the append and the push of their pages.

**Fix.** The waiting pointer is now part of the primary's tail. Whoever takes a snapshot or reports a position first brings the versions up to the writer's commit point, under the lock that `queue` holds until the versions know of its record. So it holds whatever the scheduling.

**Cost.** Two more uncontended locks for each snapshot.

**Test.** `a_primary_whose_background_threads_starve_shows_every_restore_that_its_replica_has_shown`.
