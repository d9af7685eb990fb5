# A revoked token held its team's share of connections

The manual had it first, as a limit. Eight connections with a database's revoked token took a team's half of a gateway's 16, and the team's valid token got 429.

**Cause.** A connection counted as a team's once its token's signature was good. Only a compute or the catalog knows a database's epoch, and their refusal didn't give the place back. Nor did a later revocation.

**Fix.** Before a team is refused a connection, the gateway checks the tokens that hold its share. A connection whose token has ended becomes a stranger again, which a newcomer may cut off, and that token claims no place for a minute.

Claiming only after routing was rejected. A valid request that waits for a wake would be a stranger meanwhile, and could be cut off. It would also leave a connection that was opened before the revocation.

**Cost.** A team at its limit sets off one catalog read for each token that holds a connection, at most once a second and a fifth of the time. A refusal can come 0.8 s later. One that comes between two checks is still given.

**Test.** `gateway::connections::a_revoked_token_takes_none_of_its_teams_connections`, which was an expected failure.
