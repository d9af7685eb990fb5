# A revoked token came back with a copy from before the upgrade

An independent tester found it, in [the timed epochs](bug-revoked-token-returns-with-an-older-copy.md).

**It showed** after an upgrade, a rebuild, and a recovery from a copy older than both. The report called every token revoked, but one wrote, even after a new revocation.

**Cause.** The backup's version decided whether epochs follow the clock. So the recovery counted eras, far below the timed epochs of the rebuild that its copy lacked.

**Fix.** A rebuild also uses the clock if a node has heard of a rebuild that the backup lacks. It then revokes every token, so an older node has no suspension to misread. Asking the nodes for their version would miss a take-over before the upgrade was final, which is timed too.

**Cost.** Such a recovery [makes the upgrade final](bug-revoked-token-works-after-going-back.md).

**Test.** The scene `upgrades::a_copy_from_before_the_upgrade_revokes_the_tokens_of_a_rebuild_after_it`.
