# A push stores a stale total past the check of triggers (open)

Found by an independent tester, in four cases. The causes were read in `session/push/effects.rs`, and no fix has been tried.

| case | cause | design |
| --- | --- | --- |
| a column is named `current_balance` | `VOLATILE` is matched as substrings, so values aren't compared | match whole tokens and calls |
| both clients delete a row, or one updates what the other deleted | the change reaches no row on the server, so its stale effect passes as a direct write | refuse if a cause changes no row and candidates stay unclaimed |
| the push adds a column | a statement that doesn't fit the schema yet counts as no cause | plan again after a change of schema |

**Test.** `known-issues/push_stores_a_stale_total_past_the_check.py`, an expected failure.
