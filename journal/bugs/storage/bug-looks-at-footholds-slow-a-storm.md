# Looks at footholds slowed a storm, and hid in its baseline

An independent tester found that 0.4.0's nodes used 901 ms of CPU a second after the set-up of `load capacity`, against 0.3.0's 167. Its storms held a fifth fewer wakes. `storm` took that work off as its baseline, and so reported a gain.

**Cause.** Looks at footholds didn't yield to a storm. Each read one row of the catalog, and had twelve tasks scan all gaps.

**Fix.** [A storm puts them off, and they take linear time](../../decisions/wakes/upkeep.md). `storm` and `capacity` wait for quiet nodes.

**Test.** `looks_at_footholds_wait_for_a_storm_but_not_for_ever`, which counts three looks in the storm without the fix, and `each_of_many_gaps_is_placed_twice`.
