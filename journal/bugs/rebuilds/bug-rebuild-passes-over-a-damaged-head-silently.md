# A rebuild passed over a damaged head silently

An independent test of the operator's tools found it.

**It showed** as a database without its 10 uploaded commits, and a report with no finding, after one flipped bit in a head's length.

**Cause.** The rebuild found a head's root through two unchecked words, and took an object whose words didn't fit for something else.

**Fix.** It checks the seal of the object's last piece. If that is a ledger the object is a head, and anything else that doesn't fit is damage. A seal that
fails is damage too.

**Cost.** One more read for each object that the recorded head doesn't list.

**Test.** `catalog_recovery::heads::a_head_that_is_damaged_where_it_says_what_it_is_is_reported`.
