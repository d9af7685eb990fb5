# A commit was lost below an upper page that left the wake set

An independent tester garbled the block of a table's root, updated a row, and then added 6 MB of views. The row gave `DAMAGED` once the caches were gone, although the page server had the root at its check. It made no difference whether the views came in the same transaction or in a later wake.

**Cause.** The check passes over upper pages that the wake set carries. A head that dropped such a copy checked its group only if that had changed, and a root rarely has.

**Fix.** Any head that drops an upper or wide page from the wake set first reads that page's bucket. The rescue then saves the recorded head's copy. Reading those buckets at every check wasn't tried: it would add requests to each suspend, for a rare event.

**Cost.** Each checkpoint compares two manifests. It reads blocks only if an upper page leaves. That wasn't timed.

**Test.** `a_commit_outlives_the_wake_sets_copy_of_a_garbled_page_above_it`, which failed with `DAMAGED` before the fix.
