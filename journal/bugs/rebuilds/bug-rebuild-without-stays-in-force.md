# `--rebuild-without` stayed in force

An independent test of the operator's tools suspected it, from reading the code.

**It showed** as an acknowledged commit that was lost when the catalog rebuilt itself while its log nodes were merely down. An earlier rebuild had been told to go without nodes of those names.

**Cause.** The option held for as long as the member's process ran.

**Fix.** It is spent once that process has seen the catalog serve.

**Cost.** None.

**Test.** `catalog_recovery::second_rebuilds::log_nodes_that_one_rebuild_gave_up_are_waited_for_by_the_next_once_they_are_back`.
