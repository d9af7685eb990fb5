# The drop of a virtual table cascaded

An independent test of the clients found it. A table referred to an FTS5 table's `docs_content` with `ON DELETE CASCADE`, and `DROP TABLE
docs` emptied it.

**Cause.** The engine looked only for references to the named table. The module then dropped its shadow tables with foreign keys on.

**Fix.** The drop of a virtual table is checked as the drop of each of its shadow tables, and a rename is followed for them too.

**Cost.** Nothing that matters.

**Test.** `rebuilds::the_tables_behind_a_virtual_one_are_parents_like_any`, in the engine's tests.
