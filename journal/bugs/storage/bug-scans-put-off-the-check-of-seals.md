# Scans put off the check of seals

An independent tester found this before any release had it. The store garbled a cached block, a row in it was updated, and a client then only scanned another table. No check ran in 15 s, where it takes 4 s with no reader. The page server then lost its disk, and the row gave `DAMAGED`.

**Cause.** Two changes met. The check came to wait while a database is being filled. And a request for the top pages of groups came to be served as part of a fill, and to count as one. A scan that misses makes such requests too.

**Fix.** Only a fill's own calls count, which only writes set off.

**Cost.** A check can begin while a cold writer awaits its first groups. It gives way at the fill's first call.

**Test.** `a_database_that_is_only_scanned_is_checked_meanwhile`.
