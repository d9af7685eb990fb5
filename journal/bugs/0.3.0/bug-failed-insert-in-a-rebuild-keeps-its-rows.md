# A failed INSERT in a rebuild kept its rows

An independent tester found it. After a rebuild, an `INSERT … SELECT` into a contentless full-text index answered with an error, and the commit kept its rows.

**Cause.** The engine counted a filled table's rows after the statement had succeeded, and such an index can't be counted.

**Fix.** All reading for a statement now comes before it, also for a rename and a PRAGMA. What follows its success only stores values, and returns no error.

**Cost.** None.

**Test.** `kept_rows::a_rebuild_can_fill_a_full_text_index_whose_rows_cannot_be_counted`, in the engine's tests.
