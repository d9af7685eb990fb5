# A segment never returned to a zone that had been slow

Found by an independent test of the log and the catalog.

**How it showed.** A zone's only log disk hung for 15 s. A minute later six of six databases still had two copies in one zone.

**Cause.** A writer tried for more zones once for each version of the fleet, and a node that is slow but never dead changes no version.

**Fix.** It tries again every 4 to 14 s. Such a try takes no node that says it is stalled or full, so it costs one opening and no roll-over while the fault lasts.

**Cost.** A zone that is slow without stalling causes two roll-overs of each of its busy databases about every 20 s.

**Test.** The scene `slow_logs::a_segment_returns_to_a_zone_whose_only_disk_had_stalled`.
