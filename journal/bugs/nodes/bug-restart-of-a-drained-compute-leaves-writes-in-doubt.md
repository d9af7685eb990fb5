# Restarting a drained compute left writes in doubt

Found by an independent test of the operator's tools.

**How it showed.** Following the runbook, 2 to 6 of 600 single inserts got `OUTCOME_UNKNOWN`.

**Cause.** A gateway kept its routes to the drained compute, and requests that were on their way as the process ended went unanswered.

**Fix.** A route to a draining compute lasts 250 ms, as one over a slow link does. A compute that ends answers `NotHere` for twice that long after its last database has left.

**Cost.** Each busy database on a draining compute costs the catalog four lookups a second from each gateway.

**Test.** The scene `orderly_stops::no_write_is_sent_to_a_drained_compute_as_it_ends`.
