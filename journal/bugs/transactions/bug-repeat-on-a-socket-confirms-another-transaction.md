# A repeat on a socket confirmed another transaction

An independent tester found it. A client sent `COMMIT; BEGIN; INSERT; COMMIT` on a WebSocket without waiting, and the compute died with the first in the log. `COMMIT /* repeated */` then succeeded, though the second had stored nothing.

**Cause.** The gateway keeps a socket's baton, and that stayed the first transaction's through all four failures.

**Fix.** A stream counts the requests that have failed to move its baton on. After more than one, a repeat gets `OUTCOME_UNKNOWN`.

**Test.** `a_repeat_on_a_socket_never_answers_for_an_earlier_transaction`.
