# Slow writers leave for the same log nodes

Found by an independent tester.

**How it showed.** On slow log disks, transactions of 14 MB took minutes, and hardly any landed.

**Cause.** A writer's patience allows for its own record, but a node's queue is shared. So each writer gave up, opened a segment on the same nodes, and sent its tail again.

**Fix.** A writer whose members all run keeps its segment, unless the new one has a node that is neither in the old one nor cramped. Staying is always safe. A node says that it is cramped once any frame has waited a second, even if syncs keep ending.

**Cost.** None.

**Test.** `a_late_record_is_not_sent_again_to_the_nodes_that_have_it`.
