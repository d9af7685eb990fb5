# A batch committed half after its BEGIN had failed

An independent test of clients' records under faults found it. `BEGIN IMMEDIATE` timed out or was refused, and the debit behind it committed alone.

**Cause.** Only a cancelled `BEGIN` guarded what followed.

**Fix.** Any failed `BEGIN` leaves the stream *forfeited*: writes that were already sent fail, up to their `COMMIT` or `ROLLBACK`. On a WebSocket, the
order of arrival can't tell what was already sent. So a ping goes out before the error, and whatever arrives before its pong counts.

**Test.** `failed_requests::endings::a_batch_whose_begin_fails_writes_nothing_up_to_its_commit` and
`gateway::transactions::nothing_that_was_sent_down_a_socket_behind_a_failed_begin_commits`.
