# Keeping an added column changed other values

An independent tester found it in [that fix](bug-import-changes-an-added-column.md). An import or export computed stored columns again, which could spoil their indexes. An integer default beyond 2^53 was rounded.

**Cause.** The values are stored by an `UPDATE`, which rewrites the whole row. The integer went through a float.

**Fix.** An integer stays as it is. If the table has a stored column, an export leaves it alone, and an import is refused with a cure.

**Cost.** In such an export, the added column's old rows still depend on the SQLite that reads them, and its import can be refused in the same way. [A later fix](bug-stored-default-converts-other-columns.md) replaced this rule.

**Tests.** `added_columns::no_stored_column_is_computed_again` and `an_import_keeps_the_values_of_an_added_column`.
