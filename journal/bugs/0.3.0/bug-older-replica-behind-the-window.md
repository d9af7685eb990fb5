# A `libsql-experimental` replica that fell behind the window failed for good

An independent tester found it. A database of 2.5 MB was enough.

**Cause.** `Route::every_page` sent all pages on top of the frames that the replica had, past that client's 4,120.

**Fix.** If they wouldn't fit, in a database of up to 4,000 pages, a later generation's start is made void, and the replica is led there without frames. It checkpoints on the way, and gets every page into an empty WAL.

A void generation's replicas were all led on without frames, which would now have erased more local writes with no error. So [they first get the frames that are left](../open/bug-late-replica-erases-anothers-local-write.md).

**Cost.** A replica carries nothing across an end, so all the others of that generation get every page too, and one more generation ends. A larger database keeps the old way, since its up-to-date `libsql-experimental` replicas could not take every page.

**Test.** `an_older_client_with_a_nearly_full_wal_returns_after_the_window`, which failed before.
