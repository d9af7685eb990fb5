# A table of 2,000 columns refused rows once rowids were reserved

An independent test of the SQL engine found it. After a concurrent transaction, a two-row `INSERT` into such a table failed with `too many
columns`.

**Cause.** Reserving rowids adds a column to the statement, which passed SQLite's limit.

**Fix.** If SQLite refuses the rewritten statement, the user's own runs under the write lock, like any whose rowids can't be reserved.

**Cost.** Once rowids are reserved, an `INSERT` of over 4 KiB of SQL is prepared once more.

**Test.** `concurrent::a_table_with_no_room_for_another_column_takes_rows_once_rowids_are_reserved`, in the engine's tests.
