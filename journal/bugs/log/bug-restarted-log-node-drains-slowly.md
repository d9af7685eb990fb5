# A log node that had just restarted took minutes to drain

An independent test of the operator's tools saw 24 to 49 s. With eight busy databases it was over 70 s.

**Cause.** A roll-over commits its undecided records again in the next segment. A node that restarts finds its old frames of them, past the closed segment's end. If that segment has been
uploaded meanwhile, the row no longer says where it ended, so the node keeps them until an upload passes them. Nothing asked for one, so it took up to `--upload-age-ms`.

**Fix.** A node that holds records of a quiet segment of the row's own term, which the row doesn't list, asks for an upload. It still drops them only when that passes them.

**Cost.** An early upload of those databases.

**Tests.** The log node's `records_of_a_segment_that_the_row_no_longer_lists_are_kept_and_their_upload_is_asked_for`, and the scene `a_restarted_log_node_is_drained_without_waiting_for_an_upload_to_fall_due`.
The fault needs an upload to win a race with the page server's reading, so without the fix the scene fails on one seed of its four. Its first forms restarted the node too soon, and passed.
