# A node that is killed just after a very late upload leaks an object

This is open. The review of [leaks](checkpoints-and-history.md#leaks) found it.

A node is frozen for longer than an erased database's tombstone lasts, half an hour by default. It then sends its upload, and is killed before it looks at the row. No living process knows of the object.

Each way to close it costs more than the few objects that were in flight. A note on disk before each upload takes a sync, and goes with the disk. Listing `db/` takes a request for each thousand objects, and has no moment to start from if the node never returns.

**Test.** The scene `a_page_server_that_is_killed_just_after_such_an_upload_leaks_nothing` is expected to fail.
