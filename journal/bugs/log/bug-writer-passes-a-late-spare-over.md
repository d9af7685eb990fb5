# A writer passed a late spare over, and stayed on two stalled disks

Found when seed 3 of `a_writer_soon_leaves_two_stalled_disks_after_a_slow_spell` took 2.07 s against its 2. Nothing is lost.

**Wrong guess.** The scene's name blamed patience that had outlasted the slow spell. A trace of each opening showed that patience was back at 1 s.

**Cause.** Of four log nodes, two had stalled, so the next segment needed one of those and the spare. An opening passed a cramped node over only if three others had room. Here two had, so it took the first three that answered.
The spare was over 20 ms late, and the same three nodes were chosen again. The writer dropped that segment as no better, and doubled its patience. With a spare that is always further away, as in another zone, it never left.

**Fix.** A cramped node is passed over while the nodes that have room could fill the seats that are left. The first try kept the old limit of 140 ms, which a spare at 60 ms missed when its connection was new. A second cramped member now waits for 620 ms, since a segment with two may never commit.

Only the choice among nodes that have opened the segment changes, so no rule of safety does.

**Tests.** That scene, which now passes 24 seeds of 24, and `a_writer_soon_leaves_two_stalled_disks_for_a_spare_that_is_further_away`, which failed on its first seed before.

**The second reading.** It holds. A seat still needs its own machine and enough zones. Roomy nodes are counted one by one, so together they may not span the zones, or may be silent. That costs at most the 620 ms, which is within an opening's 2 s. [21,000 new seeds](../../measurements/the-leader-and-its-terms-tested.md) of the log's simulator kept every promise.
