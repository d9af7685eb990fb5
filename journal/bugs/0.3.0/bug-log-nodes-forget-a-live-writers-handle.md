# Log nodes forget a live writer's handle

Found by an independent tester.

**How it showed.** A zone returned under 8,000 quiet databases, and later another was lost. Take-overs waited for an operator, though no log node had restarted.

**Cause.** A node forgot an empty, unlisted segment after 3 s of silence. Its `Switch` was only queued, so the row came to list three dead handles. Take-overs had met this before, and had got a timer of 64 s.

**Fix.** No timer ends a handle. A node forgets such a segment on its writer's word, or when the row shows a later term, or that term with no owner. A kept handle is a true one, and a seal still ends it.

**Cost.** The segment of a compute that died in a wake keeps a little memory until its database next wakes. A drain doesn't count it.

**Test.** `an_empty_segment_keeps_its_handle_until_its_term_is_known_to_be_over`, which replaces the timer's test.
