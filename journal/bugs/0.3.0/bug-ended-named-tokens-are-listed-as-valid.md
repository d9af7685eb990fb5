# Ended named tokens were listed, and signing keys outlived a leak

**Found by** an independent tester. After `end-old-tokens` a dead token was listed and kept its name. A signing key that was added with a leaked secret went on working.

**Cause.** A key recorded no secret.

**Fix.** By [one rule](bug-token-outlives-its-maker-after-a-rotation.md), the catalog records the fingerprint of each key's secret. A gateway reads a keyring under the fingerprints that it accepts. An ended key is removed only when a new one needs its name or its place.

The first design had each new leader remove such keys. One start with the wrong credentials file would then have revoked every team's keys for good.

An older token ends once none is left of the secrets that the cluster accepted at its upgrade. So a token that a rotation from before the upgrade ends stays listed. An older signing key [ends sooner](bug-signing-key-outlives-a-rotation-before-finalize.md).

**Cost.** `end-old-tokens` ends signing keys too, so teams must add theirs again. It needs the cluster's version 8.

**Test.** `isolation::rotations::what_an_old_token_makes_during_a_rotation_ends_with_it`, and `a_key_ends_with_its_secret_and_an_older_one_with_the_last_that_may_be_its_own`.
