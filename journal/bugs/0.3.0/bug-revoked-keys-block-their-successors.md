# Keys that an acceptance had revoked stayed listed

An independent tester found it.

**It showed** after `rebuild accept --revoke-tokens`. New keys couldn't have their names.

**Cause.** The keyring guessed from the epoch's number that the team was suspended, and that acceptance leaves the number as it is.

**Fix.** It reads the suspension's own key. That decides replicated commands, so older epochs keep the old rule until the upgrade is final.

**Cost.** One more read of the table.

**Test.** The scene `holds::an_acceptance_decides_at_once_for_named_tokens`.
