# A second rebuild recovered too little

An independent test of the operator's tools found it.

**It showed** as a branch, a copy and a database with expired history that got none of their 5 commits back, with no finding.

**Cause.** Segments from before an earlier rebuild counted only if the term of the head's last record was known, and such heads hold no record.

**Fix.** The lineage of the head's generation stands in for the term, or that in the earlier rebuild's pin if the head has been rewritten since. Records of an
earlier lineage that still can't be chained are reported.

**Cost.** None.

**Test.** `catalog_recovery::second_rebuilds::a_second_rebuild_follows_the_log_from_a_head_that_has_no_records`.
