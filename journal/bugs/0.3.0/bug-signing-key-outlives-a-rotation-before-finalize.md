# A signing key outlived a rotation that began before `finalize`

An independent tester found it. After `end-old-tokens` a team's token got 401, but the signing key that it had added before version 8 still wrote.

**Cause.** Such a key has no recorded secret. It [ended](bug-ended-named-tokens-are-listed-as-valid.md) only with the last of the secrets that the cluster accepted at `finalize`, and the new secret was among them.

**Fix.** It ends with the first of them. A named token keeps the other rule, since its own signature ends it.

**Cost.** A key that was added with the new secret before `finalize` ends too, and must be added again. Older keys also end if a rotation that had reached `add` at `finalize` is given up by putting the earlier file back.

**With all four steps before `finalize`,** the catalog never learnt of the old secret. The credentials file now records that old tokens have been ended. Until `finalize`, a gateway with such a file accepts no signing key, and refuses to add one. At `finalize`, the first secrets include one that no file has, so the older keys stay ended. Comparing a key's time with the step's was rejected: a leaked token can add a key between the step and the restart.

**Tests.** `keyring::an_older_signing_key_ends_with_any_secret_that_may_be_its_own`, and `rotations::a_signing_key_ends_though_the_upgrade_is_not_final`.
