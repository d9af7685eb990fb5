# A second member's fast clock moved the whole cluster

Found by an independent test of the fixes to the cluster's clock.

**How it showed.** A catalog of one member was grown by one whose clock was 25 hours fast. Every node jumped ahead, and a deleted database was erased.

**Cause.** Of two clocks, the median was taken to be the faster. That showed once [the members came from the fleet](bug-clock-is-trusted-before-its-first-reading.md).

**Fix.** With an even number of members, any time between the middle two clocks agrees with the median, so it changes nothing.

**Cost.** None.

**Test.** `clock::median::tests::one_fast_clock_of_two_moves_nothing`, in `tidewell-node`.
