# A first start that was cut short never started again

An independent test of the operator's tools found it.

**It showed** as a `tidewell up` that hung for ever, on a folder whose first start had been stopped before the marker was in the store.

**Cause.** The restarted members needed a witness. The store counted only with its marker, and there was no log node yet.

**Fix.** A catalog that has no id needs no marker, and one that knows of no log node waits for none.

**Cost.** None.

**Test.** `catalog_recovery::members::a_first_start_that_was_cut_short_before_its_marker_starts_again`.
