# A database on a draining compute needed the catalog

Found by an independent test of the fixes to the log, links and drains.

**How it showed.** While a drain waited for a cursor, the catalog lost its majority. An insert got 503 after 20 s.

**Cause.** [Routes to a draining compute](../nodes/bug-restart-of-a-drained-compute-leaves-writes-in-doubt.md) lasted 250 ms, and only the catalog could renew them.

**Fix.** A gateway [asks the computes](bug-awake-database-unreachable-without-catalog.md) when the catalog is silent. That alone left a wait of 2 s for nearly every request, so a route that is found in this way lasts 30 s.

**Cost.** Without the catalog, such a database's requests wait 2 s every 30 s.

**Test.** The scene `orderly_stops::a_database_that_waits_to_be_drained_commits_at_full_speed_without_the_catalog`.
