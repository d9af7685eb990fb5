# A catalog that has moved takes itself for a copy (open)

An independent tester found it, while trying to break a fix. A catalog that has moved to new addresses, and not restarted since, takes itself for a copy if it then loses most of its disks.

**Cause.** The [guard against copied disks](bug-copied-disks-use-the-clusters-bucket.md) lasts for the life of the process, however long it has served.

No fix has been tried. It could end once the catalog has served.

**Test.** `known-issues/moved_catalog_takes_itself_for_a_copy.py` is expected to fail.

A newly founded member set the same flag, since none of its former nodes answered. That is fixed. The scene `a_member_that_was_passed_over_and_then_leads_knows_that_the_catalog_is_behind` found it.
