# Two writers after `nodes go-on`

Found by an independent tester.

**How it showed.** A compute and two of its log nodes were cut off in the middle of a roll-over, and the catalog restarted. After `go-on`, two computes acknowledged the same position.

**Cause.** The fence listed the new segment without those two nodes, so nobody sealed them, and the old writer kept its quorum.

**Fix.** `go-on` is refused while two possible members are silent. [The design](../../decisions/commits/settling-segments.md) has the argument and the cost.

**Test.** `a_restarted_catalog_never_goes_on_without_two_members_of_a_roll_over`.
