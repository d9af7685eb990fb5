# The console didn't say that it had rolled a transaction back

Found by the console's own test. `BEGIN; DELETE FROM orders` was shown as a success.

**Cause.** `get_autocommit` right before `close` now answers for the client's next stream, and the console asked it there.

**Fix.** The console puts another request between the two.

**Cost.** None.

**Test.** `gateway::the_console_works_in_a_browser`.
