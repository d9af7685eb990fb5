# A step of the leader's clock erased deleted databases

A tester stepped the catalog leader's wall clock 25 hours forward. Databases that had been deleted seconds before were erased.

**Cause.** The cluster's time was the wall clock plus a correction that was renewed once a second. After a step, even one that put the clock right, the process was off by the whole step until its next reading.

**Fix.** A node's time now runs on from its boot by `CLOCK_BOOTTIME`, and only readings of the members' clocks move it.

**Cost.** Nothing.

**Test.** `a_step_of_a_computes_clock_dates_no_commit`, since all roles share the one clock.
