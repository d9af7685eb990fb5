# A database that an old copy of the bucket lacks still takes commits

An independent test of the fixes to the rebuild found it.

**It shows** when the bucket is put back to an older copy while the page servers run on, and a database or branch that was made since is awake. The report says that it can't be read, but reads and writes succeed. Once the page servers restart it gives `DAMAGED`, and those commits can never be read. With page servers that were restarted before the rebuild it acknowledges nothing.

**Cause,** from reading the code. The rebuild keeps the page server's row with its missing head, since the backup has no row to go back to. The page server still has that head and its blocks in its caches.

**Not fixed.** It was found too late, and nothing was tried. A page server could drop its cached heads and blocks when it hears of a new era. The manual says to stop the page servers first.

**Test.** `catalog_recovery::old_copies::an_awake_database_that_the_copy_lacks_takes_no_commits` is expected to fail.

**Since.** What was open above is closed by [a rebuild that fails closed](../../decisions/catalog/rebuild-fails-closed.md), and no test of it is expected to fail any more.
