# On a WebSocket, a repeated `COMMIT` confirms an earlier transaction (open)

An independent tester found it. A client sends `COMMIT; BEGIN; INSERT; COMMIT` without waiting, and the compute dies with the first commit in the log. Each gets `OUTCOME_UNKNOWN`. A repeat then succeeds, although the second transaction is absent. No published driver sends that.

**Cause.** The gateway keeps a socket's baton, which still names the first transaction.

**To try.** Pass a repeat on only if no other statement has come since the first `COMMIT` in doubt.

**Test.** `known-issues/repeat_on_a_socket_confirms_the_wrong_transaction.py` is expected to fail.
