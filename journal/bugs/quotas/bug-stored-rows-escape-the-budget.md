# Stored rows, and the rows of searches, escaped the meter

An independent tester found it. `INSERT OR FAIL` and `CREATE TABLE ... AS` each stored a million rows that counted as none. A search over 50,000 matches counted one row, and a dropped cursor none.

**Cause.** Rows came from a successful statement's result, from `total_changes()`, and from the steps of b-trees.

**Fix.** A patch counts the changes that SQLite leaves out, also in a trigger that fails half way, and the steps of virtual tables. Each try at a statement keeps its own counts, and the last is billed whatever its outcome. Reading `total_changes()` after a failure would have missed statements that are undone, and those triggers.

**Cost.** Teams are billed for rows that were free, such as those of `generate_series` and `json_each`.

**Tests.** `meter::the_rows_written_are_those_that_were_stored_or_undone`, which is seeded, and `rows_of_virtual_tables_and_of_dropped_cursors_are_read`.
