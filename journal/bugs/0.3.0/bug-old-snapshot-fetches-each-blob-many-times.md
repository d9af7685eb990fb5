# An old snapshot fetched each blob many times

Found by an independent tester. A read of 40 MB of blobs, in a snapshot from before a restore, fetched up to 3.6 GiB.

**Cause.** Each miss brought the rest of its chain, which the cache turned down as outdated.

**Fix.** The snapshot keeps those pages in its own `Ahead`. If that has no room, it doesn't ask for chains.

**Cost.** They share the 32 MiB of read-ahead.

**Test.** `a_snapshot_from_before_a_restore_fetches_each_page_of_a_blob_once`, which fetched 10,102 pages for 200.
