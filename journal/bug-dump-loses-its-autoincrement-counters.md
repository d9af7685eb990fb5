# A dump lost its AUTOINCREMENT counters

Found by a tester of the operator's tools. A dump from Python 3.9's `iterdump()` loaded with status 0, and a deleted row's id was given again.

**Cause.** It fills `sqlite_sequence` before any table has made that, and such errors were swallowed.

**Fix.** Those statements wait, and run as soon as a CREATE has made the table.

**Cost.** While any wait, one more statement after each CREATE.

**Test.** `counters_that_come_before_their_tables_are_kept`.
