# A rebuild upset SQLite's count of violations

An independent tester found it. A table whose rows refer to later ones was copied aside and back. The migration failed, or committed an orphan of an unrelated table.

**Cause.** SQLite never counted the drop's orphans, but the refill took them off its count, which went below zero.

**Fix.** SQLite now skips the keys to a dropped name, which the engine judges at the commit. [Dropping a table](../../decisions/sql/table-rebuilds.md#no-more-guessing) has the design.

**Cost.** Until that commit, a violation of such a key fails the `COMMIT` and not its own statement. A drop deletes row by row while a deferred key is violated.

**Test.** `rebuilds::a_table_whose_rows_refer_to_later_ones_can_be_copied_aside_and_back`, in the engine's tests.
