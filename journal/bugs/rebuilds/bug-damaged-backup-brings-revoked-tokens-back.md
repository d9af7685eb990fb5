# A damaged backup brought revoked tokens back

An independent test of the operator's tools found it.

**It showed** as revoked tokens that read again, after a rebuild whose backup had that revocation in a damaged object.

**Cause.** The rebuild went on with the epochs that it had.

**Fix.** If the backup once reached further than what can be read of it, every team's and database's token is revoked, and the report says so. Each base is
followed by a small `-done` object, so that one which was moved away can be told from one that was never finished.

**Cost.** After a gap that no surviving table fills, all tokens but the admin's must be made again. Each base takes one more request.

**Test.** `catalog_recovery::damaged_backups::a_revocation_that_falls_in_a_gap_still_holds`.
