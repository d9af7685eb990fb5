# DROP TABLE took any table for the copy

An independent test of the SQL engine found it. Soon after a `PRAGMA foreign_keys = OFF` and an `ADD COLUMN`, another stream dropped a
parent table and left orphans.

**Cause.** The exception for `drizzle-kit push` checked that the schema had changed once, and took its last table for the new copy. That
table's own small ids covered the parents'.

**Fix.** The PRAGMA also notes the number of tables and the restore's epoch, so the one change must be a new table. A new table that refers
to the dropped one counts only if it does so by columns that the dropped one has. Refusing every such table was suggested, but the copy of a
table that refers to itself is one.

**Cost.** That PRAGMA reads the schema's table.

**Test.** `rebuilds::only_a_new_table_is_taken_for_the_copy`, in the engine's tests.
