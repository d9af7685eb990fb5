# A batch that described its temporary view was refused

It was a lead from reading the code, and an independent tester found it too. A batch of `CREATE TEMP VIEW` and `PRAGMA table_info`, which finds a query's columns, failed. So did one that used a temporary table, and then repeated its `CREATE IF NOT EXISTS`. The last release ran both.

**Cause.** [The guard](bug-temporary-table-vanishes.md) took any PRAGMA with an argument for a setting, which uses no table.

**Fix.** One that is no setting counts as a use, and a repeated `CREATE` counts as nothing. It costs nothing.

**Test.** The engine's `endings::a_pragma_that_describes_a_temporary_view_has_used_it`, and a case of `a_temporary_object_is_refused_if_its_stream_closes_behind_it`.
