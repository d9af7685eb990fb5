# Wakes left their footholds for a link that had lately been slow

Fixed. Found by the project's own benchmark `peak`, with whole shares on 21 virtual machines.

**How it showed.** With no fault, 31% of idle wakes didn't go to their home. Seven first pages of 25 took 1,450 to 2,600 ms, where the median of the others was under 600.

**Cause.** A compute's link to one page server of three had been slow for 9 s, while hot writers filled their caches over it. Such a link then counts as `recovering` for up to 80 s.
Placement passed over any page server with a bad link to the compute, even a home. That compute was the emptiest, and so had most of the storm's wakes.

**Fix.** A home that keeps a foothold is chosen unless a link to it is silent or cut. A slow link costs each fetch tens of milliseconds, and a cold wake costs several rounds of the store.
A home that answers the leader slowly, is drained or has too much load is still passed over.

**Test.** `a_wake_goes_to_its_foothold_over_a_link_that_is_only_slow`, in `tidewell-catalog-state`.
