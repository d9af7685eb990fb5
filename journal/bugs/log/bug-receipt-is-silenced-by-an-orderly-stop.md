# An orderly stop silenced a receipt

Found by an independent test of the fix for [two old log disks](../open/bug-two-old-log-disks-lose-commits.md).

**How it showed.** The log nodes were stopped, and then the writer's compute, by SIGTERM. Two log disks were put back, and that compute started last. Ten rows were gone with no report. After SIGKILL they were reported.

**Cause.** A compute drains itself at SIGTERM. One that was drained and dead was taken to have left for good, so the take-over didn't keep its end for it.
The tester also read that a new end was saved only after a round of calls, which a silent compute holds up for 2 s. A scene showed that too.

**Fix.** Only a retired compute has left. An end is saved before anyone is told.

**Cost.** Until a removed compute is retired, the others keep their latest 65,536 ends for it, and the receipts that they had at their own start.

**Tests.** The scenes `lost_copies::commits_that_two_old_disks_lose_are_reported_though_their_compute_was_stopped_in_order` and `..._their_take_over_dies_beside_a_silent_compute`.
