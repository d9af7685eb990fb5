# A closed segment in one zone gets no repair

Found by reading, after [a zone's loss took all three copies](bug-zone-takes-all-three-copies.md).

**How it showed.** An earlier release's writer, or one in a fleet of two zones, can close a segment with three members in one zone. Its commits stayed there until their upload, however long the store was down.

**Cause.** The repair counted copies, and not zones.

**Fix.** Such a segment is short too, while a log node of another zone could take a copy.

**Cost.** An earlier upload, or a fourth copy.

**Test.** `a_closed_segment_in_one_zone_is_copied_to_another`.
