# The serverless client committed its second orphan

An independent test of [the refusals that need no URL](bug-serverless-commits-half-after-a-network-error.md) found it, behind nginx. A statement timed out with two
writes queued behind it. The first was refused, and the second committed alone. So did a write behind a query with an error, and one after a compute's failure.

**Cause.** After any error the client sends a lone `get_autocommit`. That wasn't recognised as its request, so the answer's baton lost the suspicion.
And only the compute that held a transaction knew of its loss, until the database next slept.

**Fix.** The request is recognised, and hands the suspicion on. A take-over counts as a loss. So does a hang-up in a transaction that has already ended, as in a
drain, which the gateway now reports to whichever compute has the database. A database doesn't sleep by itself during the refusals.

Going by reported hang-ups alone would have spared innocent writes after a take-over. But the gateway can die with the compute, and a proxy can lose the request, so nobody
need have seen it. To know which transactions a dead compute had, each `BEGIN` would have to be stored.

**Cost.** An innocent new connection is refused for the whole 5 s, where it was refused once. Without the URL that now also happens after every take-over, to a write that is sent
as this client sends it. A pipeline of `execute` and `get_autocommit`, which it never sends, is no longer suspected. A database stays awake for at least 5 s after a take-over, where that was 2 s.

**Test.** In `failed_requests::orphans`: `asking_whether_a_transaction_is_open_does_not_end_the_refusals`, `a_new_streams_write_fails_after_such_a_clients_compute_has_died`,
`a_new_streams_write_fails_if_such_a_client_hangs_up_after_a_suspend` and `a_short_idle_timeout_does_not_end_the_refusals`.
