# DROP TABLE misjudged which rows have parents

An independent test of the SQL engine found it. A parent with `PRIMARY KEY (code COLLATE NOCASE)` could be dropped from under its children,
and a view could take a dropped parent's place.

**Cause.** The search for parents used the column's collation, where SQLite uses that of the primary key's index if the reference names no
column. It also took anything with the right columns for a table.

**Fix.** It takes the collations from that index, and accepts only an ordinary table, so no virtual one either.

**Cost.** Nothing that matters.

**Test.** `rebuilds::a_primary_keys_own_collation_finds_its_children` and `rebuilds::a_view_or_a_virtual_table_is_no_parent`, in the
engine's tests.
