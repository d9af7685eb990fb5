# A team's token needed the catalog

Found by comparing the manual with the promises. Without the catalog, a team's token stopped working after 4 s, even for a database that was awake.

**Cause.** A node trusted a team's token only for a lease, which a revocation outwaited.

**Fix.** A database's token needs no catalog because its revocation waits until the primary has heard or has been replaced. A team's now does the same, behind the lease.

- A primary reads its team's epoch once its row names it. A revocation that this read misses finds the primary in the row, and tells it.
- When a lease has run out and the catalog has been silent for a second, the gateway sends SQL on unchecked, but only to a database that is awake.
- The compute checks it before it runs anything, and at each commit and answer. The primary has its log nodes confirm that it hasn't been replaced, and goes by what it has read and been told. A replica asks the primary.

So a revocation that has returned holds everywhere, with or without the catalog.

**A wrong guess.** This was long left open, on the argument that a node can't tell an outage from a cut behind which a revocation has been recorded. That is true, but such a revocation
doesn't return, and the promise is about those that do.

**Cost.**

- A team's revocation that can't reach a primary, and can't have it replaced, gives `OUTCOME_UNKNOWN`, even with `keep_database_tokens`. The token then works on that database for as long as the primary is also cut off from the catalog, as a database's token does. It used to end there in 4 s.
- Each wake of a team's database reads the catalog once more, and a team's token waits up to a second for that. The read is repeated each minute.
- Without the catalog, each check is a round trip to the log nodes, so commits under a team's token don't overlap.

**Tests.** `isolation::team_tokens::*`, and the scene `cut_off::a_teams_token_works_beyond_a_cut_until_its_revocation_returns`.
