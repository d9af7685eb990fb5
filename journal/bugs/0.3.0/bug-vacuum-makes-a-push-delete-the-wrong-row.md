# A VACUUM made a push delete the wrong row

An independent tester vacuumed a database whose copy had an unpushed deletion, in a table without a primary key.

**Cause.** SQLite's `VACUUM` numbers the rows of a table afresh if it has no index, and a push names them by rowid.

**Fix.** A patch has it keep them. A rowid that is used again after a deletion or a rebuild still misleads a push, which says nothing else of the row.

**Cost.** None.

**Test.** `a_vacuum_gives_no_rowid_to_another_row`.
