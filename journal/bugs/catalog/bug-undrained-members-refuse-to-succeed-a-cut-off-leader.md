# Members that had been undrained wouldn't succeed a leader that was cut from the store

The test `catalog_recovery::members::a_leader_that_alone_cannot_reach_the_store_hands_over` found it, by hanging in about half of its runs.

**It showed** as revocations that were never backed up, while the leader listed the other two members as unhealthy.

**Cause.** The leader had just started, with another URL for the store. A node sends such a member no heartbeat until that has found the node's probe there, and the leader lost the store first.
So the others never heard that their drain had been lifted, and said that they may not lead.

**Fix.** A member that is asked to succeed for the store's sake reads its drain from its own table, which Raft keeps current.

**Test.** The one that found it. It meets this only when the cut wins that race.
