# SIGTERM of a compute left writes in doubt

Found by an independent test of clients' records under faults.

**How it showed.** A write of 2.5 s got `OUTCOME_UNKNOWN`, since the compute ended after 1.1 s. With the catalog's leader paused, small writes did too.

**Cause.** The compute gave up after a second in which no database had left, and at once if its drain wasn't recorded within 250 ms.

**Fix.** `departure::leave` keeps asking for the drain through an election, while clients keep coming. Whatever the catalog says, it then starts no database, waits for the requests in hand, and tells those that still wait to go elsewhere.

**Cost.** A compute takes half a second longer to end, and up to 11 s if it has requests and no catalog.

**Test.** The scenes `orderly_stops::sigterm_waits_for_a_commit_that_takes_seconds` and `sigterm_waits_out_an_election`.
