# A revocation after a rebuild missed tokens

An independent test of the operator's tools found it.

**It showed** as tokens that still read after an acknowledged revocation. They had been made after an earlier revocation, which a rebuild had lost.

**Cause.** A revocation adds one to the row's epoch, and refuses only tokens below that.

**Fix.** The leader raises each revocation's epoch to at least the era times 65,536 before it proposes it, which passes whatever an earlier era gave out. The
stored command's effect is unchanged. Raising epochs in the rebuild would have revoked every token.

**Cost.** None.

**Test.** `catalog_recovery::names::a_revocation_covers_the_tokens_of_a_catalog_that_is_lost`.
