# One team took the whole budget for requests

Found by an independent test of teams and limits. With its own share full and 22 failed batches' errors unread, a team had
another's large requests refused.

**Cause.** Those errors were charged to a second share that belonged to nobody. Shares were also found by a hash of 12 bits, so
two teams could have one.

**Fix.** They are charged to the request's team. A request with no valid token has no share, and gets one error. Shares are kept
by a 64-bit keyed hash.

**Cost.** None.

**Test.** `isolation::gateway_shares::the_errors_of_a_failed_request_count_against_its_own_team`.
