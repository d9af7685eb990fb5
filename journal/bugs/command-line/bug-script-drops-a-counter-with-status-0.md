# A script's AUTOINCREMENT counter was dropped with status 0

A tester of the fixes to the command line found it. `INSERT INTO sqlite_sequence` did nothing if no table with `AUTOINCREMENT` followed.

**Cause.** The statement waited for `sqlite_sequence` to appear, and was forgotten at the script's end.

**Fix.** Nothing waits. The table is made on the spot, by creating and dropping a table with `AUTOINCREMENT` within a savepoint. A refusal
would have failed true dumps that have a counter of a table which is gone.

**Cost.** Five more statements, once.

**Test.** `a_counter_is_kept_though_its_table_never_comes`.
