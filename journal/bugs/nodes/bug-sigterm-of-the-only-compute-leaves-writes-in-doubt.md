# SIGTERM of the only compute left writes in doubt

Found by an independent test of the fixes to the log, links and drains.

**How it showed.** With no other compute, 17 writes got `OUTCOME_UNKNOWN` in five restarts.

**Cause.** The catalog had nowhere else to place the database, so the gateway kept trying the compute until its process ended.

**Fix.** Half a second before it ends, a compute reports that it isn't ready. The catalog then names no compute, and gateways hold their requests.

**Cost.** Every SIGTERM of a compute takes that half second.

**Test.** The scene `orderly_stops::sigterm_of_the_only_compute_leaves_no_write_in_doubt`.
