# A spare with no zone counted as a second zone, and kept its seat

An independent tester found it. After a short outage of zone c, a database stayed on a, b and a spare that named no zone. Losing a and the spare together took 4 rows of 5.

**Cause.** Only one of a and b became the anchor, so it and the spare were a quorum. And a segment with a member of no zone never looked for more zones.

**Fix.** A member is an anchor whenever the other two aren't known to be in two zones. Here that is both a and b. The row [at first recorded one](bug-second-anchor-is-not-recorded.md). Where zones bind, the search for more zones leaves the spare out of its count.

**Cost.** Beside such a spare, each commit waits for both other members.

**Test.** The scene `zones::a_spare_without_a_zone_counts_for_none_and_gives_its_seat_back`.
