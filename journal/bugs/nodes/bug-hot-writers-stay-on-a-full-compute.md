# Hot writers stayed on a full compute

Found by a run on nine real computes, and traced by an independent test.

**How it showed.** Four hot writers filled one compute's core, and none had left for an idle compute after 50 s.

**Cause.** Each state of a writer had its own. One that kept fetching was held by a rule that is meant for page servers. A warm one was held until its compute was half busy by a load that left out the disk cache.
One that was behind had more requests in hand than end in the second that a hand-over waited.

**Fix.** The first rule holds only for page servers, and the process's own time says whether it is half busy. A hand-over waits for as long as its line of writers keeps moving. See [the decision](../../decisions/operations/placing-writers-by-load.md).

**Cost.** A move of a writer that is behind may hold its new requests back for up to 4 s, readers' too.

**Test.** The scene `balance::a_writer_that_is_behind_moves`, and `writers_that_are_being_filled_leave_a_compute_for_their_count_and_not_for_their_pace` in the balancer's model. No scene shows the warm case, which needs a core that is really busy.
