# A node that is killed just after a very late upload leaks an object

This is open. The review of [leaks](checkpoints-and-history.md#leaks) found it.

A node is frozen for longer than an erased database's tombstone lasts, half an hour by default. It then sends its upload, and is killed before it looks at the row. No living process knows of the object.

Each way to close it costs more than the few objects that were in flight. A note on disk before each upload takes a sync, and goes with the disk. Listing `db/` takes a request for each thousand objects, and has no moment to start from if the node never returns.

Three more were weighed, and not built:

- A note with no sync survives a kill, but puts the page server's disk on the path of every wake or upload, which a hung disk must not stop.
- Keeping tombstones while any node that uploads is dead lets one machine that was never retired hold them all, each listed every half hour.
- A node could sign no upload after a long freeze until it has read its rows again, and S3 refuses what was signed before. That would close it. But it must tell a freeze from a step of its clock, and a mistake would stop
  large commits while the catalog is away, which is worse than the leak.

**Test.** The scene `a_page_server_that_is_killed_just_after_such_an_upload_leaks_nothing` is expected to fail.
