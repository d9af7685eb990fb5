# A rebuild undid renames, and didn't say that it might

An independent tester found it.

**It showed** after a swap of two names and a recovery from an older copy. A name led to the database that it had left.

**Cause.** The report and the manual listed only deletions, teams, settings and uploads as what such a rebuild may undo.

**Fix.** Both now have renames, resets, undeletions and expiries, which the operator repeats while tokens are suspended. The report still [can't name them](../../decisions/catalog/rebuild-fails-closed.md#what-cant-be-done).

**Cost.** None.

**Test.** The test of the hold's report in `catalog_recovery::holds`.
