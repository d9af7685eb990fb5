# A short rollback of the catalog's disks lost a creation

It was found by reading, while [the same loss of commits](bug-short-catalog-rollback-loses-commits.md) was being fixed.

**It showed** as an acknowledged database that was gone, with no rebuild and no report, when every member's disk went back to just before its creation.

**Cause.** Old disks are noticed by the backup or by a log node. The backup ran a second behind, log nodes hear only with each heartbeat, and an unwritten database has no records.

**Fix.** A creation [waits for the backup](../rebuilds/bug-rebuild-loses-a-new-database.md), which then shows that the disks are old. If the store takes no writes the wait lasts 4 s, in which the log nodes hear of it.

**Cost.** That wait.

**Test.** `catalog_recovery::old_disks::a_creation_survives_disks_that_go_back_to_just_before_it`. It covers the store as witness, and not the case of an outage.
