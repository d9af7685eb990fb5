# A JavaScript copy's update shifts a generated column (open)

An independent tester gave `@tursodatabase/sync` 0.7.2 its experimental `generated_columns`, and a table with such a column before an ordinary one. An update of the column that it depends on was pushed with success, and the ordinary column got the generated value. Other updates of such a table are refused as bad SQL. Inserts, upserts and deletions are right, and so is `pyturso` 0.8.4.

**Cause.** The client seems to number an update's values with the generated column, and its names without. Release 0.4.0 stores the same row.

**No fix.** The server sees a valid update of two columns, and a push doesn't name its client's release.

**Test.** `known-issues/javascript_push_shifts_a_generated_column.py` is expected to fail.
