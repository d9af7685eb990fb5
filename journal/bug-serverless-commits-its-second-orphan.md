# The serverless client committed its second orphan

An independent test of [the refusals that need no URL](bug-serverless-commits-half-after-a-network-error.md) found it, behind nginx. A statement timed out with two
writes queued behind it. The first was refused, and the second committed alone. So did a write behind a query with an error, and one after a compute's failure.

**Cause.** After any error the client sends a lone `get_autocommit`. That wasn't recognised as its request, so the answer's baton lost the suspicion.

**Fix.** It is recognised, and hands the suspicion on.

**What is left.** Only the compute that held the transaction knows of its loss, so without `--public-url` the one that takes over refuses nothing. Counting each
take-over as a loss would fail innocent writes for 5 s after every failover, and wasn't tried.

**Cost.** An innocent new connection is refused for the whole 5 s, where it was refused once.

**Test.** `failed_requests::orphans::asking_whether_a_transaction_is_open_does_not_end_the_refusals`. Beside it,
`a_new_streams_write_fails_after_such_a_clients_compute_has_died` is expected to fail.
