# Two recoveries in the same second shared a history

[The journal](bug-second-recovery-mixes-local-copies.md) had it first.

**It showed** in a unit test. A local copy of one such cluster would pass for the other's.

**Cause.** A history was named by its lineage alone, which is the clock's second.

**Fix.** A rebuild begins the lineage's terms a random way in, and the row records how far. That term names the history. The lineage still gives the order, so nothing that trims or sweeps changes. Two recoveries now share a history only in the same second, and then once in four million.

**Cost.** Six bytes in a rebuilt row. It waits until version 8 is required.

**Test.** `lineages::two_recoveries_of_one_copy_in_the_same_second_get_different_histories`. It replaces one that compared lineages, which no local copy goes by.
