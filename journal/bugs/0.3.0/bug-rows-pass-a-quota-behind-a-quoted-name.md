# Rows passed a quota behind a quoted name

An independent tester found it. `INSERT INTO f (f, a) SELECT "delete", text FROM …` stored 843,776 bytes under a quota of 471,040. FTS4's `merge=100,2` was refused instead.

**Cause.** The test for an index's command took a double-quoted word for a literal, though a column of that name comes first. It also compared commands whole.

**Fix.** In a `SELECT`, such a word is no command. `merge=` is one.

**Cost.** None.

**Test.** Two cases of `removals::tests::a_command_may_be_bound_in_any_way_but_has_no_second_row`.
