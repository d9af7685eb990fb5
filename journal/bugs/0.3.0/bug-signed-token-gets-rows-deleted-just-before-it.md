# A self-signed token got rows deleted just before it

An independent tester deleted a row and signed a token in the same second. Its first file had the row.

**Cause.** `iat` is rounded down, and was taken as exact.

**Fix.** Such a token's history begins a second later.

**Cost.** A replica that needs a position from that second gets every page.

**Test.** `a_self_signed_token_may_read_no_history_from_the_second_of_its_issue`.
