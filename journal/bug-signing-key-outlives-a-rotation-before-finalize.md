# A signing key outlived a rotation that began before `finalize`

An independent tester found it. After `end-old-tokens` a team's token got 401, but the signing key that it had added before version 8 still wrote.

**Cause.** Such a key has no recorded secret. It [ended](bug-ended-named-tokens-are-listed-as-valid.md) only with the last of the secrets that the cluster accepted at `finalize`, and the new secret was among them.

**Fix.** It ends with the first of them. A named token keeps the other rule, since its own signature ends it.

**Cost.** A key that was added with the new secret before `finalize` ends too, and must be added again. Older keys also end if a rotation that had reached `add` at `finalize` is given up by putting the earlier file back.

**Still open.** If all four steps come before `finalize`, the catalog never learns of the old secret, and the key works until it is removed. A fix needs a record of the rotation's time, which the credentials file lacks. The manual and the command say to finalize first.

**Test.** `keyring::an_older_signing_key_ends_with_any_secret_that_may_be_its_own`.
