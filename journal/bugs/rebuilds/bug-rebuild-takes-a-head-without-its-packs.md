# A rebuild took a first head whose packs were gone

An independent test of the core suspected it from the code. A scene then showed it.

**How it showed.** An upload fails, its packs are deleted, and its head lands late. If the catalog was then rebuilt, and its backup lacked the database, reads gave `DAMAGED`, though the log had every commit.
A database that the backup had was not harmed, with or without an earlier head.

**Cause.** A rebuild passes over such a first head for the log, but it didn't for a database that is new since the backup, since that might be an import or a branch, whose log doesn't have everything.

**Fix.** The row that a page server or a log node has kept says whether the database began empty, so only a database with no row anywhere is now excepted.

**Cost.** None.

**Tests.** The scene `a_first_head_without_its_packs_is_passed_over_though_the_backup_lacks_its_database`, which deletes the packs itself. The two scenes before it passed already.
At first they wrote enough to set off an upload, so that on some seeds they deleted the packs of a recorded head. They now write less, and check that the log is untrimmed.
