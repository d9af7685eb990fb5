# Commits wait behind roll-overs

Found by an independent tester.

**How it showed.** One log node was drained under 35,000 awake databases. The next commits of quiet ones waited 25 s, and got `OUTCOME_UNKNOWN`.

**Cause.** Log nodes forgot each new segment while its `Switch` was queued. Commits need both segments, so they stopped until a second `Switch` had been through the same queue.

**Fix.** Nodes [keep such handles](bug-log-nodes-forget-a-live-writers-handle.md), and writers [queue before they open a segment](bug-moves-wait-behind-roll-overs.md).

**Test.** Those of the two fixes.
