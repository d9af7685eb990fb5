# A paused compute served lost commits after a rebuild

An independent test of the operator's tools found it.

**It showed** as a commit from after a lossy rebuild that vanished, and the lost one that came back, once the database woke on a compute that had been paused.

**Cause.** A compute kept cached pages if their position was the row's, and a lossy rebuild gives positions out again. The rebuild waited for old computes to
restart, but took silence for that.

**Fix.** Cached pages carry the lineage of their term, which each rebuild raises, and are dropped if it differs. So the rebuild no longer waits for computes
when it loses commits, but only when log nodes may be unsealed.

**Cost.** Computes' caches start cold after any rebuild.

**Test.** `catalog_recovery::second_rebuilds::a_paused_compute_forgets_the_pages_of_commits_that_are_lost`.
