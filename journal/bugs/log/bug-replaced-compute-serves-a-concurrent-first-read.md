# A replaced compute served a concurrent transaction's first read

A review of the code found it. For 10 s by the clock, the first read after a confirmed `BEGIN CONCURRENT` asked no log node.

**Cause.** It was a shortcut for speed.

**Fix.** The shortcut is gone. Only a transaction that has its snapshot inherits a confirmation.

**Cost.** One more round trip to the log nodes in each concurrent transaction. It has not been measured.

**Test.** `failed_requests::refusals::a_concurrent_transaction_reads_nothing_that_the_log_has_not_confirmed`.
