# A catalog that had moved took itself for a copy

An independent tester found it, while trying to break a fix. A catalog that had moved to new addresses, and not restarted since, waited for `--take-over-store` when it then lost most of its disks.

**Cause.** The [guard against copied disks](../open/bug-copied-disks-use-the-clusters-bucket.md) lasted for the life of the process, however long it had served.

A newly founded member set the same flag, since none of its former nodes answered. The scene `a_member_that_was_passed_over_and_then_leads_knows_that_the_catalog_is_behind` found that.

**Fix.** The guard ends once the member has seen the catalog serve. A catalog that serves writes to the backup anyway, so the guard has nothing left to keep from it. Copies that are behind never serve.

**Cost.** None.

**Test.** The scene `copied_disks::a_catalog_that_has_moved_and_served_rebuilds_itself_unaided`.
