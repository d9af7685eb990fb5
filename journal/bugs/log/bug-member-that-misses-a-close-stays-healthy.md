# A log node that missed a segment's close stayed healthy

Found by an independent tester's reading of the fixes to the log, and then shown by a scene.

**How it showed.** A member was cut from its writer and missed a commit. The writer rolled over, and the node was listed as healthy without that record, for up to 24 s, or 45 s if it had no record of the segment.

**Cause.** A member learns that it lacks records from the segment's end. Only the writer sent that, over the same broken link, and a take-over sent none. The node's polls of a quiet database are far apart.

**Fix.** The catalog's leader repeats each close to the segment's members a second later. Sooner, it could overtake a slow member's last appends and cause needless copies.

**Cost.** Three small notices from the leader for each closed segment that has records. If the leader is lost within that second too, the node still waits for its poll.

**Test.** The scene `lost_copies::a_member_that_misses_a_commit_and_the_close_of_its_segment_is_not_healthy_without_them`.
