# A rebuild waited for log nodes that were removed from an idle cluster

An independent test of the operator's tools found it, as a case that [an earlier fix](bug-removed-log-nodes-stop-a-rebuild.md) had missed.

**It showed** as a rebuild that waited for ever for two log nodes that had been drained and stopped, if nothing had woken or been created since.

**Cause.** A node's death wasn't worth a backup by itself, so the backup had them as draining but alive.

**Fix.** A log node's death is backed up at once.

**Cost.** One write to the store for each such death.

**Test.** The scene `rebuilds::a_rebuild_does_not_wait_for_log_nodes_that_were_removed_from_an_idle_cluster`.
