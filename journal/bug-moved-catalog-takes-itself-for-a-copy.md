# A catalog that has moved takes itself for a copy (open)

An independent tester found it, while trying to break a fix. A catalog that has moved to new addresses, and not restarted since, takes itself for a copy if it then loses most of its disks.

**Cause.** The [guard against copied disks](bug-copied-disks-use-the-clusters-bucket.md) lasts for the life of the process, however long it has served.

No fix has been tried. It could end once the catalog has served.

**Test.** `known-issues/moved_catalog_takes_itself_for_a_copy.py` is expected to fail.
