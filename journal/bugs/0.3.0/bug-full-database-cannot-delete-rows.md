# A full database couldn't delete rows

Found by an independent tester. At its quota or size limit, a database with an FTS5 index got `SQLITE_FULL` for each `DELETE`.

**Cause.** FTS5 notes a deletion by adding entries, and any commit that added a page was refused.

**Fix.** A commit that stores no value gets bounded room. The first version of that [was too wide, and failed beside much history](bug-stored-rows-pass-a-quota.md).

**Test.** `nothing_that_stores_a_value_passes_a_limit_and_deletions_do`.
