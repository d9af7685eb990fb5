# An old orphan stopped a rebuild

An independent tester found it. A transaction rebuilt a parent and then its child, which had long had an orphan. The commit failed.

**Cause.** Copying the orphan added to a count that was no longer trusted, so the commit fell back on `foreign_key_check`, which excuses no orphan.

**Fix.** [Each key has one judge](bug-rebuild-upsets-the-count-of-violations.md).

**Cost.** None.

**Test.** `rebuilds::an_old_orphan_does_not_stop_the_rebuild_of_its_own_table`, in the engine's tests.
