# A compute whose packets are only often late kept its work

Fixed, except on a machine that is short of CPU. Found by a review of the tests' history: 5e430eb had changed the fault in the scene `a_slow_compute_is_drained`, and raised its bound.

**How it showed.** With the first fault, each packet that leaves the compute is delayed by 0 to 100 ms. In 8 of 20 seeds, commits took over 100 ms for longer than 1.5 s. No commit was lost.

**Cause.** A ping is late after 40 ms, so two in five weren't. Each of those undid two late ones, even if it took 39 ms, and two in a row cleared a slow link.

**Fix.** A ping of 10 to 40 ms undoes only a quarter of a late one, and a slow link needs three to six prompt pings in a row to clear. Raising only that second count left the listing wrong in some seeds, since a link was cleared just after it had become slow.

**Cost.** A link that has mended counts as slow for up to 0.4 s longer.

**Still open.** A node that waits for a core allows for four times that wait, or it would blame its links for its own delays. With waits of 20 ms, such a link passes for a sound one. In the scene's first 80 seeds, 10 have threads that often lose their core for up to 20 ms.
Seven of those fail, and none of the other 70. A seed alone decides that, and none of the scene's own four is among them.

**An attempt that failed.** We took the allowance out of the two limits on a round trip. On a later build the scene then passed all 80 seeds, against 78 with it. But a merely busy machine then blames its links.
A real cluster with no fault ran for 50 s on one core, beside 30 processes that worked in bursts. In two runs its nodes called a link slow 143 and 134 times, against twice in each with the allowance. Slow links are what gets a compute drained, so it was not kept.
Lighter shortages showed no difference.

**Tests.** The scene `links::a_compute_whose_packets_are_only_often_late_is_drained`, with the first fault and bound. In the node's library, `a_link_that_is_only_often_late_is_slow_on_a_busy_machine_too` is expected to fail.
