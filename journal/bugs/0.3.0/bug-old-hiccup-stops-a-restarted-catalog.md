# A log node's old hiccup stops a restarted catalog

Found by an independent tester. No release had it.

**How it showed.** A log node was cut off for 6 s, and all was healthy again. Much later a zone fell silent and the catalog restarted. Every database waited, and `nodes go-on` was refused.

**Cause.** The writer's `Closed` was lost with the link, and an upload then took the segment out of the row. [Since no timer forgets a handle](bug-log-nodes-forget-a-live-writers-handle.md), the node kept it for the whole term. The fence took it for a roll-over that was under way.

**Fix.** A node that finds an empty, unlisted segment of the owner's term asks that owner. It forgets the segment if the writer has one in the row, and this is neither that one nor its next. A writer never returns to a segment, so a late answer is still true.

Comparing first positions would have needed no call. But it misses an opening that was given up, and a roll-over with no commit in between.

**Cost.** One call to each such owner for each poll.

**Test.** `a_log_node_that_missed_the_end_of_a_segment_keeps_no_sign_of_a_roll_over`.
