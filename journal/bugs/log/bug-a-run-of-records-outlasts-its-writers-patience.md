# A run of records on a slow link kept its writer rolling over

Found by the log simulator's seeds with slow records, once [records shared a message](../../decisions/commits/request-cost.md). Nothing is lost.

**How it showed.** A writer changed its segment every three seconds and never committed.

**Cause.** A node answers nothing until a whole message has arrived, so a run took longer than the writer's patience. That should have doubled, but did so only if the old segment was still in trouble at the switch.
The next segment's `Open` waited on the same links behind the run. So the old members had always just answered, and looked sound.

**Options.** Allowing time for a run's bytes adds only 16 ms, at the rate that patience assumes. Sending single records after a roll-over would be a second rule.

**Fix.** Patience also doubles if the segment was in trouble when its successor was opened.

| seeds from 1,000,000,000, in lots of 500 that each stop at a failure | lots that failed |
| --- | --- |
| before | 7 of 40 |
| after | 1 of 120 |

That one was [another fault](bug-dropped-segments-fill-the-log.md).
