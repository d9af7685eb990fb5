# An anchor outlived the zones that called for it

An independent tester found it. Zone c was lost and retired. When b's one log node then died, awake databases stopped, with two of their three log nodes running.

**Cause.** A segment keeps its anchor for life, and nothing replaced it once zones had ceased to bind. A new segment on the same three nodes counted as no better.

**Fix.** Such a segment rolls over at leisure, and one without an anchor counts as better.

**Cost.** One roll-over for each awake database, after a third zone is retired.

**Test.** The scene `zones::no_log_node_is_in_every_quorum_once_a_zone_is_retired`.
