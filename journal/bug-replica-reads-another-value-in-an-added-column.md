# A replica reads another value in an added column (open)

An independent tester found it. In older rows, a replica can read another value than the server in a column that was added with a default such as `0.00`, as text or with no type.

**Cause.** Such rows hold no value, and libSQL reads the default by an older rule.

No fix has been tried. `ADD COLUMN` could store the value.

**Test.** `known-issues/replica_reads_another_value_in_an_added_column.py` is expected to fail.
