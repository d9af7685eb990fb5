# A gateway that restarted without the catalog reached no database

Found by an independent test of the log and the catalog. With the catalog down, a gateway that restarted gave 503 even for awake databases.

**Cause.** It could [ask the computes](bug-awake-database-unreachable-without-catalog.md), but learned their addresses only from the catalog.

**Fix.** A gateway keeps the list of computes in its folder, and uses it until it hears from the catalog. The list only says where to ask: a primary still has its
log nodes confirm it, and checks each request's name and token. The list is kept apart from the fleet, since a node that has a fleet stops waiting for the cluster's time.

Such a gateway has only its machine's time, so it can't tell by the clock whether a database got its name before a request arrived. A compute now says how long it
has known the name, and a request that is older than that isn't sent.

**Cost.** One small file, written when a compute joins, restarts or is removed. A gateway with an empty folder still needs the catalog, since it knows no other address.

**Test.** `isolation::names::a_gateway_that_restarts_without_the_catalog_serves_just_the_tokens_that_it_did`, and in the gateway
`a_gateway_without_the_clusters_time_goes_only_by_the_age_of_a_name`.
