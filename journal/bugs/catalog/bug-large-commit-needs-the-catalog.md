# A large commit needed the catalog

An independent test of storage paused the catalog. Small commits went on, and one of 60 MB was refused after 35 s.

**Cause.** Its upload first had a pin recorded, which keeps sweeps away.

**Fix.** If the catalog hasn't answered in 2 s, the upload goes under an id that holds its position. A sweep spares such an upload until a head has passed that position, or the log has closed before it. The pin stays in the usual case, since it lets an abandoned upload go at once.

**Cost.** Without the catalog, a large commit waits 2 s.

**Test.** `a_large_transaction_commits_without_the_catalog_and_its_upload_goes_afterwards`.
