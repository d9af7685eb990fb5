# A revoked token's transaction lived on

An independent test of teams and limits found it. It kept the write lock, and a new token committed it.

**Cause.** A stream that waited for its next request didn't remember its token.

**Fix.** It does, and the token is checked every second and at the next request. A client may change tokens in a transaction, but only while the old
one is still good.

**Cost.** A task and a timer for each held stream.

**Test.** `failed_requests::tokens::a_transaction_ends_with_its_token`.
