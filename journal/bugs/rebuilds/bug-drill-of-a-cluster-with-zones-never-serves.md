# A drill of a cluster with three zones never served

An independent tester found it.

**It showed** as 503 for all SQL after the manual's drill, since the drill's nodes have other names and no zones.

**Cause.** The rebuild marked the lost log nodes as drained. Only retiring a node takes its zone away, so three zones still bound.

**Fix.** A rebuild that [replaces the whole fleet](../../decisions/catalog/options-that-act-once.md) retires every node of the backup that hasn't called. After `--rebuild-without` the disks may still come back, so the report gives the command that retires each.

**Test.** `drills::a_drill_of_a_cluster_in_three_zones_serves_and_lists_none_of_its_nodes`.
