# A leader that was cut from the store kept leading

An independent test of the log and the catalog found it.

**It showed** as revocations that got `OUTCOME_UNKNOWN` and restarted page servers that uploaded nothing, for as long as the leader alone couldn't reach the
store.

**Cause.** Only the leader backs up and finds other nodes' probes, and it handed over only for a slow disk or slow links to members.

**Fix.** When one of its requests fails or takes 3 s, the leader tries a write of its own. If that fails, another member's succeeds, and its own fails again, it
hands over to that one.

**Cost.** A few more requests while the store fails, and none otherwise.

**Test.** `catalog_recovery::members::a_leader_that_alone_cannot_reach_the_store_hands_over`.
