# A step of the clock revived the refusals

An independent test of [the fix for savepoints](../clients/bug-serverless-savepoint-commits-alone.md) found it. After the cluster's clock stepped back an hour, new serverless connections couldn't write, and
the database couldn't sleep.

**Cause.** That fix dated losses by the cluster's clock, so that a baton could carry a time.

**Fix.** They go by the time since the machine booted. A baton's time matters only in an open savepoint, which stays on its compute.

**Cost.** None.

**Test.** `gateway::clocks::a_step_back_of_the_clusters_clock_does_not_prolong_the_refusals_after_a_take_over`.
