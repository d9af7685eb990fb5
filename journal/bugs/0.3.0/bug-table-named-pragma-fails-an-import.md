# A table named `pragma_…` failed an import

It was a lead from reading the code. A file with any such table was refused if it also had [defaults to store](bug-import-changes-an-added-column.md), and an export left those unstored. The last release imported it.

**Cause.** They are stored through `ALTER COLUMN`, which refuses to run beside a table that could stand in for a PRAGMA's function.

**Fix.** Storing them needs one such function, which is now sought in `temp`. It costs nothing.

**Test.** `added_columns::a_table_with_the_name_of_a_pragmas_function_is_no_obstacle`, in those of transfers.
