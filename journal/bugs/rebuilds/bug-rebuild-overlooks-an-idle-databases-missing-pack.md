# A rebuild overlooked an idle database's missing pack

An independent test of [the fix for half a copy](bug-rebuild-vouches-for-half-a-copy.md) found it.

**It showed** after `--take-over-store` on a bucket that lacked a pack. The database gave `DAMAGED`, and the report didn't name it, though the manual said that it would.

**Cause.** A rebuild doesn't open the head of an idle database whose row agrees with the listing.

**Fix.** A rebuild that takes over a store opens every head, since that store is often a copy. One on the cluster's own store still doesn't: its objects are as they were before the catalog was lost, and every wake would wait
for the reading. The manual now says so.

**Cost.** Such a rebuild makes a listing and a few reads for each database, 128 databases at a time. It wasn't measured.

**Test.** `catalog_recovery::heads::a_store_that_is_taken_over_is_searched_for_idle_databases_that_lack_objects`.
