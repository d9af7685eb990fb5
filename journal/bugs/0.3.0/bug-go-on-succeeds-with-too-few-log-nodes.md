# `nodes go-on` succeeded in vain, and `nodes list` failed during a rebuild

The known issues had it first.

**It showed** with several nodes down. The first said that the cluster went on, though no database could wake. The second gave 503 while a rebuild waited for log nodes.

**Cause.** `go-on` counted no log nodes. A member lists the nodes of its table, which is empty until a rebuild ends.

**Fix.** `go-on` fails by [the count that the list uses](bug-safe-to-restart-ignores-shared-machines.md). The census gives its nodes to the member's list.

**Cost.** None.

**Test.** The scenes `node_names::going_on_does_not_succeed_while_no_database_can_wake` and `node_names::the_nodes_are_listed_while_a_rebuild_waits_for_them`.
