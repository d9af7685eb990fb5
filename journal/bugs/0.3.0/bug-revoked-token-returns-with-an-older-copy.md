# A revoked token came back with a copy from before a rebuild

The journal had its cause first, and an independent tester showed it.

**It showed** when only a copy of the bucket was left, and the catalog had been rebuilt since it was made. A leaked token worked during the hold, after `--revoke-tokens`, and after a new revocation.

**Cause.** Epochs came from the count of rebuilds, and a token is refused only if its own is lower. One from a forgotten rebuild was higher.

**Fix.** A rebuild takes its first epoch from the clock, at two for each second: an even one suspends, and an odd one follows a revocation. A revocation that would run ahead of the clock waits a second. So no catalog's epoch is past the clock, and a rebuild's is above that of every earlier token, whichever catalog made it. Keys' serials follow the same number.

[An earlier entry](../rebuilds/bug-revocation-misses-tokens-after-an-old-copy.md) ruled the clock out, since an era has 65,536 epochs. But only the epoch needs it. An id of the rebuild in each token would need no clock, but would miss the tokens that exist, and would have to reach every cache that epochs reach.

Nodes of the release before take only a multiple of 65,536 for a suspension. So the clock is used once the upgrade is final, or when new nodes take a store over.

**Left, and [since fixed](bug-slow-clock-keeps-a-forgotten-recoverys-tokens.md).** It needs the members' clocks to be later than they were at the forgotten rebuild.

**Cost.** Just after a rebuild, one team's or database's tokens can be revoked only once a second.

**Test.** The scene `old_buckets::two_recoveries_of_one_copy_share_no_term_and_no_token`.
