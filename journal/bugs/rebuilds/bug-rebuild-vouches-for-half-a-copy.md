# A rebuild vouched for half a copy

An independent test of the operator's tools found it. 73f3dc6 has it too.

**It showed** when a copy was under way as the catalog and its gateway were lost. The copy became `recovered-ID`, of which the report said "Its commits are there", and gave `DAMAGED`. Nothing acknowledged was lost.

**Cause.** A copy's head is stored beside its packs, and the report said nothing of a chosen head whose objects weren't all there.

**Fix.** The report names each such database whose head the rebuild opens. It stays, since a real one whose pack the store has lost looks the same. The line about a lost name no longer speaks of commits.

**Cost.** None.

**Test.** `catalog_recovery::heads::a_copy_that_lacks_its_packs_is_reported`.
