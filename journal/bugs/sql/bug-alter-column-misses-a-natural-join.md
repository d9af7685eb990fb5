# ALTER COLUMN missed a natural join

A tester of the fixes to the SQL engine found it. A column became `COLLATE NOCASE`, which changed the rows of a view with a `NATURAL JOIN`,
and the full-text index over that view then failed its check.

**Cause.** A view counted as using a column only if it had the column's name, or `*`.

**Fix.** A natural join counts as `*`. So does `IN table`, the other way to use a column without naming it.

**Cost.** Such a view under a full-text index now stops a change to any column of its tables, as one with `*` does.

**Test.** `alter_column::a_view_can_compare_a_column_without_naming_it`, in the engine's tests.
