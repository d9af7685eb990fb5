# ALTER COLUMN misread a number that ends in a dot

An independent test of the SQL engine found it. After `DEFAULT 0. COLLATE NOCASE` an index missed rows, and `DEFAULT 0. CHECK (...)` was
added over a row that broke it.

**Cause.** The engine's tokens had no numbers, and whatever followed a dot was taken for part of the term before it.

**Fix.** Numbers are tokens, as in SQLite. The collation is no longer read from the text: SQLite is asked for it.

**Cost.** Nothing that matters.

**Test.** `alter_column::a_number_ends_where_sqlite_ends_it`, in the engine's tests.
