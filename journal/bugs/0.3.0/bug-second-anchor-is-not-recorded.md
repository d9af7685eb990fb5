# A take-over doesn't know of a segment's second anchor

[The journal](bug-spare-counts-as-a-zone.md) had it first.

**How it showed.** A segment was on zones a and b and a spare of no zone. One zone was lost with the spare and the compute. The database waited for `accept-loss`, although the other zone's node had every commit and had never stopped.

**Cause.** Both nodes were in every quorum, and the row named only the first.

**Fix.** The `Switch` and the row list every anchor.

**Why it is safe.** The row's quorums are now exactly the writer's. So [the argument for one anchor](../../decisions/commits/commits-in-two-zones.md) holds for each. The fence allows for a take-over that hears only the shorter.

**Cost.** One more name in such a row. The field has a new tag, and 50 was in no release.

**Test.** The scene `zones::a_database_outlives_its_compute_with_a_spare_and_either_zone`.
