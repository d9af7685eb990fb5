# A deleted database stayed on the tier

Found by an independent tester. A database that was deleted while awake, or visited in the trash, kept its rows on a disk for a day.

**Cause.** A deletion wiped the tier once, and the last upload filled it again. A row doesn't show that it is in the trash.

**Fix.** The leader dismisses a trashed database again whenever a page server lets go of it. The patrol needs no such message: when a row that was once evicted has changed, it asks whether that is in the trash, and then treats it as a tombstone.
A field in the row would have needed the next version, and would have missed what is in the trash already. An eviction now also waits for the list of ancestors, where it used to skip them on a failure.

**Cost.** A read of the catalog for each such change. A resident's objects are spared, and other branches of a trashed parent fetch its packs again.

**Test.** `a_database_that_is_deleted_before_its_last_upload_leaves_every_disk`.
