# A poller missed rows below a deleted gap (open in part)

An independent tester found it. A rollback left the rowids 1 and 102. The second row was polled and deleted, and the next 60 rows got 2 to 61. In SQLite the poller misses one.

**Cause.** SQLite gives the highest rowid plus one, and nothing remembered the gap.

**Fix.** A commit notes the rowid that follows each table's last gap, and a patch keeps SQLite from choosing a lower one, for any kind of insert. Rowids from there on have no gap, so a poller misses no more than in SQLite.

**Open.** The note is in memory, by the table's root. A suspend, a move or a change of schema between the gap's commit and the first insert after the deletion forgets it. A poller on the primary keeps its database awake, so that takes a fail-over or a migration in that span. These were weighed, and none was built:

| design | why not |
| --- | --- |
| a transaction above a gap conflicts | each rollback would fail all that are behind it, and so would room that goes unused |
| inserts wait for each other without `AUTOINCREMENT` | that is the write lock again, for the commonest kind of table |
| a row in `sqlite_sequence`, or a table of Tidewell's | it changes the user's schema in the middle of a transaction, shows in dumps and copies, and every insert must read it |
| a field in the catalog's row | a commit would wait for the catalog |

**Tests.** `claims::no_row_goes_into_a_gap_whose_upper_rows_were_deleted`. `nor_does_one_after_a_wake` is expected to fail.
