# A compute whose packets are only often late kept its work

Fixed, as far as a link is slower than its machine's own waits for a core can explain. Found by a review of the tests' history: 5e430eb had changed the fault in the scene `a_slow_compute_is_drained`, and raised its bound.

**How it showed.** With the first fault, each packet that leaves the compute is delayed by 0 to 100 ms. In 8 of 20 seeds, commits took over 100 ms for longer than 1.5 s. No commit was lost.

**Cause.** A ping is late after 40 ms, so two in five weren't. Each of those undid two late ones, even if it took 39 ms, and two in a row cleared a slow link.

**Fix.** A ping of 10 to 40 ms undoes only a quarter of a late one, and a slow link needs three to six prompt pings in a row to clear. Raising only that second count left the listing wrong in some seeds, since a link was cleared just after it had become slow.

**Cost.** A link that has mended counts as slow for up to 0.4 s longer.

**On a busy machine.** A node that waits for a core allowed for four times that wait, or it would blame its links for its own delays. With waits of 20 ms, such a link passed for a sound one. In the scene's first 80 seeds, 10 have threads that often lose their core for up to 20 ms.
Seven of those failed, and none of the other 70. A seed alone decides that, and none of the scene's own four is among them.

**An attempt that failed.** We took the allowance out of the two limits on a round trip. On a later build the scene then passed all 80 seeds, against 78 with it. But a merely busy machine then blames its links.
A real cluster with no fault ran for 50 s on one core, beside 30 processes that worked in bursts. In two runs its nodes called a link slow 143 and 134 times, against twice in each with the allowance. Slow links are what gets a compute drained, so it was not kept.
Lighter shortages showed no difference.

**The second fix.** A ping that the allowance excused counted as prompt, and undid two late ones. It now undoes a quarter of one, until the link is slow, and the allowance is three waits.
We chose that among seven rules, on a model with the test's link and a sound one whose pings each wait four times for up to 20 ms. The others missed the first, or called the second slow for over 95% of the time. So the margin is narrow, and a link whose delays are within three waits still passes.
On one core beside 30 busy processes, a cluster with no fault called a link slow 28 and 23 times in 50 s, against 22 and 18 before. Those are single runs, and the earlier build was the more optimized.

**Tests.** The scene `links::a_compute_whose_packets_are_only_often_late_is_drained`, with the first fault and bound. In the node's library, `a_link_that_is_only_often_late_is_slow_on_a_busy_machine_too` and `a_sound_link_is_not_slow_though_each_ping_waits_four_times_for_a_core`.
