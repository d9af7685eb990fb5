# A log node is called safe to restart, though the rest are in one zone

An independent tester found it. No release had it.

**How it showed.** Log nodes were in zones a, a, a, b and c, and c's was drained. The one in b was listed as safe to restart, and every wake and commit failed while it was away. `nodes go-on` likewise succeeded with only zone a left.

**Cause.** Segments had come to [need two zones](../../decisions/commits/commits-in-two-zones.md), and the test for enough log nodes still counted only machines.

**Fix.** That test and the writer share `log_zones_min`. The list, `upgrade status`, `go-on` and the drain at SIGTERM all use the test.

**Cost.** None.

**Test.** `a_log_node_is_not_safe_to_restart_if_the_rest_work_in_one_zone_of_three`.
