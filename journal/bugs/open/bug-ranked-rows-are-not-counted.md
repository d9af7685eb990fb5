# The rows that a search ranks are not counted

An independent tester found it. A full-text query with `ORDER BY rank LIMIT 3` ranked 1,000 rows, and counted 3 in `rows_read`.

**Cause.** FTS5 sorts by rank in a statement of its own, and the meter reads only the steps of the user's statement. The CPU time is billed.

**Fix to try.** Count virtual tables' steps on the connection, and not on the statement.

**Test.** `meter::a_search_reads_all_the_rows_that_it_ranks` is expected to fail.
