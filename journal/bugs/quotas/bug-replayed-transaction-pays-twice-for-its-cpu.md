# A replayed transaction paid twice for its CPU

An independent tester found it. The usage had 1,700 ms where the same transaction alone had 880.

**Cause.** The usage was all the time of the database's fibers.

**Fix.** Just before work runs again, its earlier run is waived, so the last run pays. That covers replays, work that gives way, and a request that goes on to another compute. The total stands still until the second run has caught up, so it never goes back.

Making the second run free was simpler, but it can be far longer than the first, and a budget must see that. [A replay can also be far shorter](bug-short-replay-makes-a-query-free.md).

**Test.** `meter::a_replay_is_billed_in_place_of_its_first_run`.
