# A full database couldn't delete rows

Found by an independent tester. At its quota or size limit, a database with an FTS5 index got `SQLITE_FULL` for each `DELETE`.

**Cause.** FTS5 notes a deletion by adding entries, and any commit that added a page was refused.

**Fix.** The engine marks a commit whose statements only remove. It may go up to twice the limit, and its team is charged as ever. A trigger can make a `DELETE` insert anything, so the bound is on the total.
Databases that pass a quota at the same moment may each be told of the same room, so such a commit may also no more than double its database.

**Cost.** A few tokens of each write are read once more. Such a commit past a quota waits for four calls to the catalog.

**Test.** `only_deletions_may_pass_a_limit_and_none_may_pass_twice_that`.

**Left.** One of the tester's six deletions was still refused in one of two runs, under a quota. The likely cause is that stored history counts towards the doubled quota. `a_deletion_passes_a_quota_that_history_has_filled_twice` shows such a refusal, as an expected failure.
