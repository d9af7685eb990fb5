# A team's token needs the catalog (open)

Found by comparing the manual with the promises. Without the catalog, a team's token stops working after 4 s, even for a database that is awake.

**Cause.** A node trusts a team's token only for a lease, which a revocation outwaits.

**Why it stays.** Take a gateway, a primary and its log nodes that hear nothing from the catalog. Either the catalog is down, or they are cut off from it, and it has
recorded the token's revocation. They see the same in both cases, so if they serve the token in the first, they serve a revoked one in the second. Two designs were
worked through, and neither was built:

- *The lease doesn't run while the catalog is silent.* Then a revocation returns while its token still works, which
  `gateway::access::a_revoked_team_token_runs_no_sql_while_the_catalog_is_silent` forbids.
- *The primary remembers the team's epoch, and a revocation tells every primary,* as it does for a database's token. A revocation that returns would hold. But one that can't reach a
  primary would leave the token working there for as long as the cut lasts, where today it ends everywhere in 4 s, whatever becomes of the call. A token that had been refused could work
  again in a later outage. And gateways would have to take in requests whose tokens they can't check.

A team's token opens all of its databases, so a sure end to a leaked one is worth more than its use in an outage. A database's own token needs no catalog.

**Test.** `known-issues/awake_database_needs_the_catalog.py` is expected to fail.
