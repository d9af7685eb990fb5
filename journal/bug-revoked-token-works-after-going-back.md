# A revoked token works after going back from a recovery (open)

Found by an independent tester. A cluster at version 7 was recovered with `--take-over-store` on this release, and then went back to 7bae59b3. `teams revoke-tokens` succeeded, but tokens that were made during the hold still wrote.

**Cause.** The recovery takes its token epochs from the clock while the cluster stays at version 7. The older release's revocations reach only its own, far lower epochs.

**Fix.** None yet. Counting epochs the old way until the upgrade is final would bring back [a worse bug](bug-revoked-token-returns-with-a-copy-from-before-the-upgrade.md). A recovery that times its epochs should instead raise the required version to 8, which ends the way back.

**Test.** None in CI, which has no build of the older release.
