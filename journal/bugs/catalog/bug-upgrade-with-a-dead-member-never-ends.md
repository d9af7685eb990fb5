# An upgrade with a dead member never ended

An independent test of the operator's tools found it.

**It showed** as a catalog that never got a leader, even after `nodes retire --force`, when a cluster from before clusters had ids was upgraded with one member
dead.

**Cause.** A starting member withdraws its pledges, through every other member or through the store. The store is refused until the cluster has an id, and only
a leader can give it one.

**Fix.** No pledge can be made without an id, so none is withdrawn then.

**Cost.** None.

**Test.** `catalog_recovery::members::a_cluster_that_has_no_id_yet_can_give_up_a_dead_member`. It makes such a cluster by cutting its first start short.
