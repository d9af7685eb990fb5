# A reseed passed for a rebuild

[The journal](../../decisions/sql/table-rebuilds.md#twins) had it as open. A transaction dropped a parent and brought back rows with the same values. The children stayed, where SQLite deletes them.

**Cause.** A parent with the same values counted as the same parent.

**Fix.** Only the tools' whole sequence keeps children that an action would reach. [Dropping a table](../../decisions/sql/table-rebuilds.md#no-more-guessing) has the design.

**Cost.** A filtered copy, a copy aside and back, and a drop of a parent before its child are refused too, if an action would reach a row.

**Test.** `kept_rows::any_other_drop_whose_action_would_reach_a_row_is_refused`, in the engine's tests. It has the scripts of the three expected failures.
