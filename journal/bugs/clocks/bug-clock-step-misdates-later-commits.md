# A step of a compute's clock misdated all later commits

A tester stepped a compute's wall clock an hour forward. Every later commit was dated an hour ahead, and a branch at the present time silently lacked them.

**Cause.** The cluster's time was the wall clock plus a correction that was renewed once a second. After a step, even one that put the clock right, the process was off by the whole step until its next reading.

**Fix.** A node's time now runs on from its boot by `CLOCK_BOOTTIME`, and only readings of the members' clocks move it.

**Cost.** Nothing.

**Test.** `a_step_of_a_computes_clock_dates_no_commit`.
