# A starting node followed the clock of its only listed member

Found by an independent test of the fixes to the cluster's clock.

**How it showed.** A catalog had grown from one member to three, and the first one's clock went fast. A page server that restarted expired the history of eight databases.

**Cause.** Before it knew the fleet, the node took the median of its list of one, and let that overrule the cluster's time, which the same member had just told it.

**Fix.** A time that a member has told stands until the node knows the fleet.

**Cost.** None.

**Test.** `gateway::clocks::a_node_that_lists_only_the_member_with_the_wrong_clock_keeps_the_clusters_time`.
