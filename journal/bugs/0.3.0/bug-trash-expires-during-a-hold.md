# The trash expired during a rebuild's hold

An independent tester found it.

**It showed** for a database that was deleted during the hold. It was erased at the end of the backup's window, though a longer one had been acknowledged.

**Cause.** Only what had been deleted before the rebuild, or by an expiry, was held.

**Fix.** Every database from before the rebuild is, once the upgrade is final.

**Cost.** Its trash counts for longer.

**Test.** The scene `old_buckets::what_is_deleted_during_a_hold_stays_in_the_trash`.
