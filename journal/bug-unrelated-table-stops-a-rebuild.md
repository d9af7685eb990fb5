# An unrelated table stopped Alembic's rebuild

An independent tester found it. Beside `comments (id, post, author, body)`, a table `commenters (post, author)` passed for [saved children](bug-saved-children-are-doubled.md).

**Cause.** Any table counted whose columns and rows the child had too.

**Fix.** A saved copy must be able to restore the rows: it has each column that holds a value and has no default. For Alembic and Knex, which expect no cascade, a table with a key of its own never counts.

**Cost.** A program that saves its children in such a table, and puts them back in a later transaction, doubles them.

**Test.** `kept_rows::a_table_that_only_shares_columns_with_a_child_stops_no_rebuild`.
