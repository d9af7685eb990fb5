# After a rebuild on an old copy of the bucket, a revocation ended nothing

An independent test of the catalog found it.

**It showed** when the bucket was put back to before an earlier rebuild. After the next rebuild a revocation got 204, and tokens that the lost catalog had given out still wrote.

**Cause.** A rebuild took its era from the backup's keys alone, so it took one that had been used. Token epochs start from the era.

**Fix.** The rebuild asks log nodes, page servers and computes which era they have heard of, and passes that. A later one than the backup's also proves that the backup lacks acknowledged
changes, so it counts as a gap: every token is revoked, and the report says so.

**Not done.** If every node's disk is lost too, nothing remembers the era. One taken from the clock would overflow the token epochs that are built on it. [A later fix](../0.3.0/bug-revoked-token-returns-with-an-older-copy.md) takes the epochs themselves from the clock.

**Cost.** One call to each of those nodes in a rebuild, and 2 s if one is silent.

**Test.** `catalog_recovery::damaged_backups::a_rebuild_passes_a_catalog_that_only_the_nodes_remember`.
