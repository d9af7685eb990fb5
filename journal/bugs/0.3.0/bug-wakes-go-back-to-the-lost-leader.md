# Wakes go back to the lost leader

Found by an independent tester.

**How it showed.** The leader's zone was lost, and dials took 150 ms. A new leader stood within a second, but wakes took over 5 s.

**Cause.** A call passed over a leader that it couldn't dial in 100 ms, and tried the members in turn. The old leader's link was still open, so it got the full 5 s. The way out of such a wait was off whenever another leader was already known.

**Fix.** An attempt on one member now ends as soon as the known leader answers a harmless read, or another is found.

**Cost.** One more read for such a call.

**Test.** `a_wake_does_not_go_back_to_the_lost_leader`.
