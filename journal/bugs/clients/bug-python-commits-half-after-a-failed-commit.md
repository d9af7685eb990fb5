# Python committed half a transaction after a failed COMMIT

An independent test of the real clients found it. The connection's next write committed alone, though the application rolled it back.

**Cause.** The client sends `COMMIT`, `get_autocommit` and `close` together. It was told that autocommit was off, and so sent no `BEGIN` on its next
stream.

**Fix.** `get_autocommit` is true when only `close` follows. Alone that would make a second `commit()` succeed with nothing stored. So when such a
request fails to end its transaction, its first result is an error as a whole, which makes the client keep its baton, and the stream stays aborted.

**Cost.** A Python program must call `rollback()` after a failed `commit()`. In a `with db:` loop that is one more failed try.

**Test.** `failed_requests::endings::a_client_that_closes_with_its_commit_keeps_its_stream_until_it_rolls_back` and
`failed_requests::endings::a_stream_that_is_closing_claims_no_transaction`, and the real clients in `clients::failures`.
