# Storing an added column's default converted other columns

An independent tester found it in [that fix](bug-import-changes-an-added-column.md). In a table whose column libSQL's `ALTER COLUMN` had made an integer, an import or export turned `'00123'` into 123. An index on that column was spoiled. `ADD COLUMN` and `ALTER COLUMN` did the same.

The tester also found that an export with a stored column couldn't be imported, that a long default made an export 500 times its database's size, and that a huge definition took 1.6 GiB.

**Cause.** An `UPDATE` stores the whole row. It gives every value its column's affinity, and writes out every default.

**Fix.** Each such update now goes through one function, which hashes the other values before and after, and fails if they differ. That replaces [the rule for stored columns](bug-added-column-changes-other-values.md).
A transfer also adds up the defaults that it would write, and stops at ten times the file's size and 16 MiB. It no longer gathers a definition's tokens.

The statement, or an import that needs its source's reading, is then refused. An export leaves the rows alone, and notes its SQLite in the header for the next import.

Blanking the other columns' types for the update was weighed. An index on an expression would then be computed from other values.

**Cost.** The table is read twice more. Such a libSQL file can't be imported until the column has its old type back.

**Tests.** The engine's `added_columns::no_change_of_a_column_converts_another`. In those of transfers: `no_other_column_is_converted_to_its_type`, `an_export_that_leaves_them_unstored_imports_with_the_same_values` and `a_long_default_is_not_written_into_every_row`.
