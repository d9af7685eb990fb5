# A page server deletes the head that a rebuild went back to (open)

An independent test of the fixes to the rebuild found it.

**It shows** when the bucket is put back to an older copy while the page servers run on, and a database's upload falls due while the catalog is away. The rebuild [goes back to the copy's head](bug-rebuild-refuses-an-older-head.md), and reports only the lost commits. Within about a second that head is deleted, and the database gives `DAMAGED`. Some first acknowledge a write. It is a race: 5 of 6 runs lost 5 to 10 of 12 databases. With restarted page servers none was lost.

**Cause.** The keeper's upload waits for the pins. The rebuilt catalog answers, and the keeper, still on its old row, deletes the garbage of the lost head, which lists the older one. A doubt's pin protects only lineages before the keeper's own.

**Not fixed.** It was found too late, and no fix was tested. `Keeper::delete_garbage` could read the row after the pins, and fail unless it still has the keeper's generation. The manual says to stop the page servers first.

**Test.** `catalog_recovery::old_copies::an_upload_that_waited_for_the_catalog_spares_the_head_that_the_rebuild_went_back_to` is expected to fail.
