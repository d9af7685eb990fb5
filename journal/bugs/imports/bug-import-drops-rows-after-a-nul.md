# An import dropped rows after a NUL

Found by an independent test of the command line and outside reports. A dump with a block of zeros, or a NUL in a comment, imported with status 0 and as few as 14 of 1,000 rows.

**Cause.** SQLite takes a NUL for the end of its text.

**Fix.** The splitter refuses a NUL outside a string, by its line. Since strings may now hold NULs, it also refuses 512 in a row: a hole from one string into another would pass for one value.

**Cost.** A dump whose text value really has 512 NULs in a row is refused.

**Test.** `zeros_that_could_hide_rows_are_refused`.
