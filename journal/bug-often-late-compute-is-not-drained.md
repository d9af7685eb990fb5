# A compute whose packets are only often late keeps its work (open)

Found by a review of the tests' history. 5e430eb had changed the fault in the scene `a_slow_compute_is_drained`, and raised its bound from 1,500 ms to 2,000.

**How it shows.** The first fault is back, as a scene of its own: each packet that leaves the compute is delayed by 0 to 100 ms. Of 20 seeds, 3 pass. In 8, commits took over 100 ms for longer than 1.5 s, and in 3 of those
for all of the 4 s that were watched. In the other 9 the database moved in time, but the listing was not as the scene requires. No commit was lost.

**Cause.** A ping is late after 40 ms, so two in five are prompt. A link's slowness rises by one with a late ping and falls by two with a prompt one, and so drifts down here.

**Why it is open.** No fix was tried. The obvious one, weighing late pings more, would also drain computes on a machine that is merely busy, and needs storms at full size to judge.

**Test.** `links::a_compute_whose_packets_are_only_often_late_is_drained`, with the first fault and bound, is marked `#[should_panic]`.
