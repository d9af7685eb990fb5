# One zone's loss stops databases for good

Found by an independent tester.

**How it showed.** One log node was 0.1 s late during wakes, and then a zone was lost. Take-overs waited for ever, and `suspend` was refused.

**Cause.** A spare from any zone stood in, so two members and the compute could be lost together.

**Fix.** A spare comes from the late node's zone, and a take-over can go by the anchor. [The design](../../decisions/commits/commits-in-two-zones.md) has the argument and the cost.

**Test.** `a_hiccup_leaves_no_zone_out_of_a_segment` and `a_database_outlives_its_compute_and_the_zone_of_two_of_its_log_nodes`.
