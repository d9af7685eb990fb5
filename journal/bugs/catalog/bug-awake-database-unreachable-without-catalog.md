# An awake database was unreachable without the catalog

Found by an independent test of the log and the catalog. With the catalog down, a gateway that had no route, or had dropped one
after a refusal, gave 503 for a database that was awake.

**Cause.** Only the catalog knew where a name was served.

**Fix.** When the catalog has been silent for two seconds, a gateway asks the computes. A primary answers once its log nodes have
confirmed it, and checks the name and the token on each request as ever. A gateway that has restarted asks
[those that it remembers](bug-restarted-gateway-needs-the-catalog.md).

**Cost.** Such a request waits 2 s. A compute keeps an index of its awake databases' names.

**Test.** `isolation::names::a_gateway_finds_an_awake_database_without_the_catalog`.
