# A large push, or one with an infinity, never succeeded

An independent tester wrote 70,000 rows in one copy, and an infinity in another. Every later push got 413 or 400.

**Cause.** The client can't split a transaction, and writes either infinity as `null`.

**Fix.** The gateway feeds a large push to one transaction in pieces. An infinity is bound as a stand-in, and refused only if it is still there at the end. See [the design](../../decisions/clients/pushes.md).

**Cost.** Up to 4 GiB of a gateway's disk for each of eight pushes. A push with an infinity scans its table.

**Test.** `a_push_that_is_too_large_for_one_request_is_stored_whole_or_not_at_all` and `a_push_stores_no_infinity_and_no_change_to_a_row_that_it_cannot_name`.
