# Log nodes that had been removed stopped a rebuild

An independent test of the operator's tools found it.

**It showed** as a catalog that waited for ever for two log nodes that had been drained and stopped long before, or given up by a recovery from the bucket.

**Cause.** Such nodes stay in the table with disks that aren't retired, and each counted as an unread machine.

**Fix.** A node that stopped [after its drain had ended](../0.3.0/bug-rebuild-passes-over-an-unfinished-drain.md), and that no row names, isn't waited for. A rebuild marks the log nodes that it gives up in the same way, which unlike
retirement ends when they start again.

**Cost.** None.

**Test.** `catalog_recovery::old_disks::a_rebuild_does_not_wait_for_log_nodes_that_were_drained_and_stopped`.
