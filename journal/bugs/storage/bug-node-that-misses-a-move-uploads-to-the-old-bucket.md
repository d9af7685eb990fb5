# A node that missed a move uploaded to the old bucket

An independent test of the operator's tools found it.

**It showed** as databases that were `DAMAGED` after a move to another bucket, during which one page server was paused. It came back healthy, its heads went to
the old bucket, and the log was trimmed for them.

**Cause.** A node checked its store once, at its start.

**Fix.** A node asks each process of the catalog for its store's options before it uses it. If they are new to it, it writes another probe, and sends that
member nothing until it has found it. So no head that went astray can be recorded. Any member may say that it finds the probe, but only the leader that it
doesn't, or one member that had missed the move would end every other node.

**A wrong first try** asked only the first member that gave the new name. If that was a follower it never said no, so the node did no harm but never ended.

**Cost.** One more call for each node and catalog process. Where members name the store differently from a node, a member with a name that is new to the node
can't be used while the store is down.

**Test.** `catalog_recovery::other_stores::a_node_that_misses_a_move_to_another_bucket_ends`.
