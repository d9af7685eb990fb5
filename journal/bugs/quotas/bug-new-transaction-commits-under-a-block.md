# A new transaction committed under a block

An independent tester found it. A stream whose transaction was aborted sent `ROLLBACK` and its second try in one pipeline, and stored 100,000 rows. `PRAGMA user_version = 7` after a `COMMIT` was stored too.

**Cause.** A request's first statement was excused, since the compute had admitted it. A `ROLLBACK` that needs no connection didn't use the excuse up. Every PRAGMA was excused as a setting.

**Fix.** Every statement is checked, unless it continues an open transaction or is a PRAGMA that writes nothing.

**Test.** `gateway::blocks::an_aborted_transactions_second_try_is_blocked` and `a_pragma_that_writes_is_blocked_after_a_commit`.
