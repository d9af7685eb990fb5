# Suspends and moves wait behind roll-overs

Found by an independent tester.

**How it showed.** A zone returned under 10,000 awake databases. Those that were then moved or suspended answered nothing for 20 s.

**Cause.** All writers proposed their roll-overs at once, and the leader queued them. A writer that has proposed can neither suspend nor roll over again.

**Fix.** The queue now comes before the segment opens. A writer that can still commit waits for one of its compute's turns, and can meanwhile suspend, or go ahead if it gets stuck. No quorum changes.
The leader's queue stays, since it gives [the feedback that a mass failure needs](../../decisions/catalog/mass-failure.md), but it holds only the writers that have a turn.

**Cost.** A writer that has lost a member commits on two nodes until its turn comes.

**Test.** `only_a_few_writers_at_a_time_wait_for_the_catalog_as_a_precaution`.
