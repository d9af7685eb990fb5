# A node that was killed just after a very late upload leaked an object

The review of [leaks](../../decisions/storage/checkpoints-and-history.md#leaks) found it.

**It showed** when a node was frozen for longer than an erased database's tombstone lasts, half an hour by default. It then sent its upload, and was killed before it looked at the row.

**Cause.** Only the uploader asked for another listing, so no living process knew of the object.

**Fix.** A page server that lists an erased database while a gateway, compute or page server is silent remembers that. When such a node returns or is retired, the database is listed once more, half an hour later.
This can't delete a live object: the catalog makes the new tombstone only for an id that it has itself recorded as erased.

**Cost.** One more listing for each database that was erased while a node was away, and 16 bytes of memory until then, for at most 100,000 of them.

That failed if the page server restarted before the node was back. [The catalog now remembers](bug-restart-forgets-a-silent-uploader.md).

**An attempt that was undone** had the page server ask for a new tombstone after each last listing, for as long as any node was silent. The catalog then remembers, and that scene passed. But one dead compute that nobody retired
kept every erased database in the catalog, to be listed again for ever. With `--grace-ms` 100, ten of them cost an idle cluster about 145 listings in each of five minutes. That grows with every erasure, after a single ordinary fault, and so is worse than the leak.

These other ways were weighed, and not built:

- A note on the uploader's disk puts that disk on the path of every upload, which a hung disk must not stop, and it goes with the disk.
- Listing `db/` at each start takes a request for each thousand objects.
- A node could sign no upload after a long freeze until it has read its rows again. But it must tell a freeze from a step of its clock, and a mistake would stop large commits while the catalog is away.

**Tests.** The scenes `a_page_server_that_is_killed_just_after_such_an_upload_leaks_nothing`, which failed before, and `a_compute_that_dies_for_good_just_after_such_an_upload_leaks_nothing_once_it_is_retired`.
