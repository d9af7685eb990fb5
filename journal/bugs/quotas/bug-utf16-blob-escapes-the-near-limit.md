# A UTF-16 blob escaped the limit on NEAR

Found by an independent test of teams and limits, in reading the fix for that limit. In an imported UTF-16 database,
`MATCH CAST('NEAR(...)' AS BLOB)` ran with any number of phrases.

**Cause.** The guard scanned a blob's raw bytes, and FTS5 converts them from the database's encoding.

**Fix.** The guard also scans a copy that SQLite has converted. If there is no memory for that, the statement fails.

**Cost.** One copy of each blob that is given to an FTS5 table as a query.

**Test.** `isolation::compute_shares::a_near_group_is_limited_as_a_blob_in_any_encoding`.
