# A page server deleted the head that a rebuild went back to

An independent test of the fixes to the rebuild found it, and proposed the fix.

**It showed** when the bucket was put back to an older copy while the page servers ran on, and a database's upload fell due while the catalog was away. The rebuild [went back to the copy's head](../rebuilds/bug-rebuild-refuses-an-older-head.md), and reported only the lost commits. Within about a second that head was deleted, and the database gave `DAMAGED`. It was a race: 5 of 6 runs lost 5 to 10 of 12 databases.

**Cause.** The keeper's upload waited for the pins. The rebuilt catalog answered, and the keeper, still on its old row, deleted the garbage of the lost head, which lists the older one. A doubt's pin protects only lineages before the keeper's own.

**Fix.** The keeper reads the row after the pins, and deletes no garbage unless it still has the keeper's generation. A rebuild raises every generation.

**Cost.** One more read of the catalog for each upload or tidying.

**Left, and [since fixed](../open/bug-retried-deletion-hits-a-restored-bucket.md).** An independent test of this fix found that a deletion which the store's client is already retrying lands on the bucket that was put back. After 5 s of 503s from the store, that took 1 to 6 of 12 heads in 8 of 9 runs, and none with restarted page servers.
It goes unreported if it lands after the rebuild. No check before a request can stop one that is on its way, so nothing was tried. By reading, a tidying's sweep also goes by pins that it reads without the check.

**Test.** `catalog_recovery::old_copies::an_upload_that_waited_for_the_catalog_spares_the_head_that_the_rebuild_went_back_to`, which failed 10 times of 10 without the fix.

**Since.** A page server no longer outlives a rebuild. The deletion that is on its way can't be stopped, so the manual says to restore into a new bucket: see [a rebuild that fails closed](../../decisions/catalog/rebuild-fails-closed.md).
