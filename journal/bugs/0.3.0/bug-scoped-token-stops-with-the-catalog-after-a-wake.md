# A scoped token stopped working if the catalog died just after a wake

**Found by** a new scene of the simulator, on one seed of four. A self-signed token had had an answer, and got 503 once the gateway's lease ran out.

**Cause.** Only a team's own token waited for the primary's first read of the revocations. Any other could pass on the gateway's lease, and leave the primary without them.

**Fix.** Every token that a team's revocations can end waits for that read.

**Cost.** A wake under such a token waits for one more read of the catalog, as one under the team's own does.

**Test.** `signing_keys::a_key_ends_within_a_minute_of_leaving_its_jwks`.
