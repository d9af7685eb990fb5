# A revoked token works after going back from a recovery

Found by an independent tester. A cluster at version 7 was recovered with `--take-over-store` on this release, and then went back to 7bae59b3. `teams revoke-tokens` succeeded, but tokens that were made during the hold still wrote.

**Cause.** The recovery takes its token epochs from the clock while the cluster stays at version 7. The older release's revocations reach only its own, far lower epochs.

**Fix.** Epochs follow the clock only in a table that requires version 8, and a recovery that needs the clock raises that. Both are in the table that the rebuild loads, so no node sees one without the other. The report says that the upgrade is final. Counting epochs the old way instead would bring back [a worse bug](bug-revoked-token-returns-with-a-copy-from-before-the-upgrade.md).

**Cost.** Such a recovery ends the way back, and a node that still runs the older release ends. An ordinary rebuild does neither.

**Test.** The scene `upgrades::a_recovery_that_times_its_epochs_ends_the_way_back`.
