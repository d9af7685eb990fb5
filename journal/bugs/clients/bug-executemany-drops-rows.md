# `executemany` dropped the rows before an error

An independent tester found it. A loader that skips bad lines stored 49 of 297 rows, and its commit succeeded.

**Cause.** The driver gathered 8 MiB of rows before it sent any, and an exception discarded them.

**Fix.** The held rows are sent before an exception leaves, and before the iterator uses the connection. The opposite fault came up in the reading: when the server refuses a row, later ones have already left the iterator, so a loader that goes on would miss them. That now fails the transaction, or its savepoint.

**Not taken.** A request for each row of an iterator would be exact, but the manual's table puts that at about 30 times the time.

**Test.** `test_executemany_holds_back_no_row_that_the_program_takes_for_run`, and the test after it.
