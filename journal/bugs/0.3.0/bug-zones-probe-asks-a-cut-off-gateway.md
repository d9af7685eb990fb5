# The episode of lost zones asked for commits through the zone that it had cut off

The test `lost_zones_keep_the_promises` found it, on seed 6: "a commit didn't succeed in 120s without faults". The mistake was the test's.

**Cause.** While a zone was away, the probe sent each try to a random gateway, and one of the two was in that zone. A gateway that is cut off holds a request for 20 s and then refuses it, as documented. Six tries in a row went there, which happens to about one database in 64. Meanwhile that database made 100 commits for other clients. The writer, the fence and the witnesses were suspected first, and had no part in it.

**Fix.** Each database must commit through each gateway outside the zone. Before, any one gateway would do. The seeds, the plan of faults, the load and the 120 s for a commit are unchanged, and the load still uses the gateway that is cut off.

**Cost.** An outage ends once the probe has its commits, so a cut no longer lasts through the probe's wasted tries.

**Test.** `lost_zones_keep_the_promises`.
