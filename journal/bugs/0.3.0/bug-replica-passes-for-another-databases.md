# A replica can pass for another database's

The promises listed this limit. It is still open, and `no_replica_passes_for_another_databases` is an expected failure.

**Cause.** A request has only a generation and a count, and the first generation is a hash of the database and its history.

**Narrowed.** With [stops](../../decisions/clients/stops.md) a history has far fewer generations. One that has never been served by formula refuses all of the formula's. A count that is no stop gets every page, which mixes nothing.

**No full fix.** A catalog could hand out ranges of generations. But they must be consecutive, and a million databases would get 4,000 each, which a busy one uses up. A replica from another cluster can hold any numbers anyway.

A proxy recorded a whole request: `GET sync/2903317356/63/191`, with the headers `host` and `authorization`. Both come from the application's settings, and `191` follows from `63`. In the client's source, `MetadataJson` keeps only those two numbers of 32 bits, and the count must be the WAL's length. So there is no room for more identity.
