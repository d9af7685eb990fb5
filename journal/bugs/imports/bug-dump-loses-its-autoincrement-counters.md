# A dump lost its AUTOINCREMENT counters

Found by a tester of the operator's tools. A dump from Python 3.9's `iterdump()` loaded with status 0, and a deleted row's id was given again.

**Cause.** It fills `sqlite_sequence` before any table has made that, and such errors were swallowed.

**Fix.** At first those statements waited until a CREATE had made the table. [Now it is made for them](../command-line/bug-script-drops-a-counter-with-status-0.md).

**Cost.** A few more statements, once.

**Test.** `counters_that_come_before_their_tables_are_kept`.
