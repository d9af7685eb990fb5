# A step of the clock made a live database seem new

Found by the whole-cluster simulator (seed 22288). When the cluster's time went back to when a database was made, a held request
was told that it was gone.

**Cause.** The gateway compared the time in the database's id with the cluster's clock. An earlier fix refused instead where the
gateway's own clock disagreed, which misses one that agrees.

**Fix.** The catalog's leader times namings by its monotonic clock, and only that gives a 404. The cluster's clock is used only
where the leader is newer than the request, and then it can only cause a 503.

**Cost.** The leader remembers its last 100,000 namings. A request that was held across both a change of name and an election gets
503, not 404.

**Test.** The tests in the gateway's `routing/destination.rs` and the catalog's `leader/recent.rs`. They test the new rule, and
have no form that runs on the old code.
