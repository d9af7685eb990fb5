# A batch that described its temporary view was refused

It was a lead from reading the code. A batch of `CREATE TEMP VIEW` and `PRAGMA table_info`, which finds a query's columns, failed. The last release ran it.

**Cause.** [The guard](bug-temporary-table-vanishes.md) took any PRAGMA with an argument for a setting, which uses no table.

**Fix.** One that is no setting counts as a use. It costs nothing.

**Test.** The engine's `endings::a_pragma_that_describes_a_temporary_view_has_used_it`.
