# A revoked token was called valid

**Found by** an independent tester. `/v1/auth/validate` gave 200 for a database's revoked token, and for an erased database's.

**Cause.** A gateway leaves a database's epoch to the compute, and this call reaches none.

**Fix.** It checks the token against the catalog.

**Cost.** One or two reads of the catalog.

**Test.** `isolation::tokens::a_token_that_opens_nothing_is_not_called_valid`.
