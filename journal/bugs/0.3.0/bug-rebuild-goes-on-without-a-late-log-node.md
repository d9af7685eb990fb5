# A rebuild goes on without a late log node

Found by an independent tester.

**How it showed.** After a power cut in a roll-over, one log disk was old and one node 30 s late. The rebuild went on after 10 s, and commits were lost.

**Cause.** The census took all machines but one for enough, and the chain gave the unlisted segment made-up members.

**Fix.** The census does without the last node only once every segment is settled. [The design](../../decisions/commits/settling-segments.md) has the argument and the cost.

**Test.** `a_rebuild_waits_for_a_late_log_node_that_may_be_in_an_unlisted_segment`. Its first version passed on the old code, because the new segment didn't join the old one's surviving copy.
