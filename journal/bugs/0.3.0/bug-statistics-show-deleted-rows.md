# Statistics showed deleted rows

An independent tester found deleted values in a new token's local copy, and read them from `sqlite_stat4` in SQL too.

**Cause.** `ANALYZE` copies index entries there, and only an export emptied it.

**Fix.** A copy gets that table's records with their values zeroed, and SQL reads `sample` as NULL. That took a patch: an authorizer misses `RETURNING` and the copying of a whole table. A compute doesn't know whether a token manages, so it holds for all.

**Cost.** A pull with news reads the schema and the statistics. A copy's planner has no samples.

**Test.** `a_copy_lacks_the_samples_of_deleted_rows` and `only_the_planner_reads_the_samples_that_outlive_their_rows`.
