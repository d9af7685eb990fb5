# Two zones that were stopped in order left commits in the third alone

An independent tester found it. The log nodes of two zones got SIGTERM under `--drain-ms`. Wakes then committed in the third zone, whose loss took 5 rows of 5.

**Cause.** The least number of zones for a segment counted only zones with a node that wasn't draining. A node that drains itself as it stops stays draining while it is down.

**Fix.** Where three zones are named, the least is always two. That only narrows which segments may be opened, so [the argument for safety](../../decisions/commits/commits-in-two-zones.md) stands.

**Cost.** Nothing commits while two zones of three are drained, until one is retired.

**Test.** `placement::tests::a_segment_needs_two_zones_though_all_but_one_have_drained`.
