# An erased database stayed on a compute's disk

An independent tester erased a database 13 s after its suspend, and found thousands of its rows in a compute's disk cache.

**Cause.** A compute dropped the pages only when it was sent the deleted row, and that goes only to computes whose lease may still run. The leader's notice of a deletion went only to page servers. An erasure from the trash sent none.

**Fix.** At a deletion and at an erasure, the leader tells every node that has cached the database, or all nodes if that list has overflowed. Computes get `Evict`, which every release knows.
A compute can miss that, so it also checks the databases that have left it against the catalog, 256 every 5 s. For an erased one it then drops the record of its costliest statements too, which has their text.

**Left.** A spare connection keeps a schema and prepared statements until it is reused or pushed out, as `docs/security.md` says. A copy takes whole packs, with any rows that were deleted before its position. Rewriting them would make a copy as slow as an import, so that wasn't built.

**Cost.** At most one read of 256 rows every 5 s, from each compute that caches an idle database.

**Test.** `nor_the_erasure_of_an_idle_database`, `nor_its_deletion` and `nor_a_deletion_that_its_compute_has_missed` all failed before the fix.
