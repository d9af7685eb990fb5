# A take-over never ended if its first record was slow to arrive

Found by the log simulator's seeds with slow records, in about one of five.

**How it showed.** The new compute opened a segment, sent the undecided tail, was rejected by all three nodes, and began again, for ever.

**Cause.** A log node forgets an empty segment that no row lists, once its writer has been silent for 3 s. A take-over's segment is listed only after it is filled, and its writer's probes wait behind the record.

**Fix.** A segment that was opened to take a tail is kept for 64 s of silence (`log-state/src/node/reclaim.rs`). One whose term is over still goes at once.

**Cost.** Such a segment, which holds no record, is remembered for a minute if its writer dies and nobody follows.

**Test.** `an_empty_segment_keeps_its_handle_until_its_term_is_known_to_be_over`, and the log simulator's seeds from 1,000,000,000 on.
