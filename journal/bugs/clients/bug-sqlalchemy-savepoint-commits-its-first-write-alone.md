# A savepoint's first write committed alone

An independent test of the real clients found it. `begin_nested()` in a transaction that had only read committed half a transfer.

**Cause.** The client closes its stream with a `SAVEPOINT` that it sends outside a transaction, but was told that one was open, and left out `BEGIN`.

**Fix.** It is told the truth. And since its `RELEASE` could never succeed, the `SAVEPOINT` itself fails, and says to send `BEGIN` first. The client
drops its baton whatever it is given, so the savepoint can't be kept.

**Test.** `failed_requests::endings::a_stream_that_is_closing_claims_no_transaction`.
