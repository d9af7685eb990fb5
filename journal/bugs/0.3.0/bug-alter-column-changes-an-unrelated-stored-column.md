# ALTER COLUMN changed an unrelated stored column

An independent tester found it. In a file from SQLite 3.40, a new type for one column turned another's stored `round(price, 2)` from 2.68 into 2.67.

**Cause.** An update computes every stored column again. [The comparison of the other values](bug-stored-default-converts-other-columns.md) left out all generated columns when it converted one.

**Fix.** It leaves out only the columns that are meant to change: the converted one, and those that are computed from it.

**Cost.** Such a statement is refused until `UPDATE t SET c = c` has computed the stored values anew.

**Test.** The engine's `added_columns::a_new_type_computes_only_the_stored_columns_that_depend_on_it`.
