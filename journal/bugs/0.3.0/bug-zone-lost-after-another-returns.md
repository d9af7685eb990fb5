# A zone is lost soon after another returns

Found by an independent tester.

**How it showed.** Databases woke during one zone's outage. It returned, every node was healthy, and another zone was lost. They needed `accept-loss`, and some lost commits.

**Cause.** Two members in one zone were a quorum.

**Fix.** The member outside that zone is in every quorum. [The design](../../decisions/commits/commits-in-two-zones.md) has the argument and the cost.

**Test.** `two_copies_in_one_zone_are_no_commit`, and the log simulator's seeds with zones.
