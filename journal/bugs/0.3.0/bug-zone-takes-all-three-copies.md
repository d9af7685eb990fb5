# One zone's loss takes all three copies

Found by an independent tester.

**How it showed.** Databases woke while two zones were 0.25 s late. The third was lost a second later, with 2,413 acknowledged commits.

**Cause.** An opening asked spares of any zone after 20 ms, and took the first three answers. The writers then [committed above the hole](../open/bug-commits-above-a-hole.md).

**Fix.** Speed no longer chooses the zones. [The design](../../decisions/commits/commits-in-two-zones.md) has the argument and the cost.

**Test.** `a_hiccup_leaves_no_zone_out_of_a_segment`, and the log simulator's seeds with zones.
