# A dead connection to the store held up every call but a read

An independent tester found it. A revocation failed after 8 s, since the leader's kept connections passed nothing, though new ones worked.

**Cause.** Only a read of an object got a second copy. Every other call waited out its patience of 30 s.

**Fix.** Every call but a copy or a completion, which may take minutes, gets one second copy when it is twice overdue, which is 2 s at least. The pool has dropped its idle connections by then. The copy also waits as long as a store of 256 KiB/s would need for the uploads under way, and takes from the budget of retries, so a slow or throttled store gets no more load.

**Left.** So a large upload on a dead connection waits 4 s for each MiB under way, and 30 s at most.

**Test.** `a_call_of_any_kind_leaves_a_dead_connection_behind`.
