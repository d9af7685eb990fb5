# A restarted catalog drops the commits of a silent log node

Found by an independent tester.

**How it showed.** A writer rolled over while the catalog was down, and then the power failed. One log node came back late and one empty. Ten acknowledged rows were gone, though the late node had them.

**Cause.** The fence listed the new segment with made-up members, so the take-over never waited for the late node.

**Fix.** The fence waits until both segments are settled. [The design](../../decisions/commits/settling-segments.md) has the argument and the cost.

**Test.** `a_restarted_catalog_waits_for_a_late_log_node_beside_an_empty_one`, and the same beside an old one.
