# A rebuild on an old copy of the bucket lost an awake database whole

An independent test of the operator's tools found it.

**It showed** when the bucket was put back to an older copy while the page servers ran on. A database that one of them had, and that was uploaded since the copy, gave `DAMAGED` for good, though the copy had a whole head of it. Until the caches were lost it even took commits, on top of a missing pack. With restarted page servers the older state was served.

**Cause.** The page server's row replaced the backup's, with a head that the store lacked, and no head before a row's own is a candidate.

**Fix.** If that head is not in the store and nothing follows it, the rebuild tries again with the head, term and segments of the backup's row. If that finds a head, it is served, and the loss is reported up to the position in the page server's row. That row still gives the settings, the token epoch and the generation.

**Not done.** A head that is there but damaged gives `DAMAGED`, as before, since it may be mended. A database that the backup lacks gives it only once the caches are lost, and [takes commits until then](../storage/bug-headless-database-takes-commits.md). At first a page server that ran on [could delete the older head](../deletion/bug-fallback-head-is-deleted.md).

**Cost.** One more listing for each such database.

**Tests.** `catalog_recovery::old_copies::a_database_whose_served_head_is_lost_goes_on_from_an_older_one` and `a_served_head_that_is_put_back_is_found_by_a_second_rebuild`.
