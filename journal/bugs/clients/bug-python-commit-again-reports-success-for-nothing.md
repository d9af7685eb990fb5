# Python's second commit() succeeded with nothing stored

An independent test of the real clients found it. A `commit()` was refused with a delay, and the next one returned normally.

**Cause.** The refusal came with "autocommit is on", and `commit()` sends nothing while that holds.

**Fix.** The gateway [keeps such a stream open](bug-python-commits-half-after-a-failed-commit.md), as the engine does. A refusal inside a transaction
now says to roll back.

**Test.** `failed_requests::endings::a_client_that_closes_with_its_commit_keeps_its_stream_until_it_rolls_back` and
`failed_requests::refusals::an_outage_leaves_each_stream_as_its_client_believes`.
