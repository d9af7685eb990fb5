# The alert for no leader stayed silent without a majority

An independent test of the operator's tools found it.

**It showed** as `tidewell_catalog_leader` staying at 1 on a leader whose followers were both dead, while every wake was refused.

**Cause.** The gauge was cleared only when Raft deposed the member, which takes another member.

**Fix.** The leader sets it at each tick, from whether a majority has lately answered.

**Cost.** None.

**Test.** `catalog_recovery::members::a_leader_without_a_majority_does_not_count_as_one`.
