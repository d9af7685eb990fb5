# Every commit in two zones

**Problem.** Zones were only a preference. The first three nodes to answer became a segment's members, and any two made a commit.

**Rule.** Where log nodes name three zones, every acknowledged commit is in two. `zones.rs` in the writer has it.

1. An opening takes a node only if the segment can still span three zones. It does with two if a zone has no working node, all of its candidates are cramped, or it has been silent for a second.
2. If two members share a zone, the third is the *anchor*, and is in every quorum.
3. The `Switch` records the anchor. Its trusted answer is then enough for a take-over, a deletion or the fence.

**Why it is safe.** Each new quorum is also an old one, so whatever relies on "any two of three" stays right. The anchor is in every quorum: its seal stops the writer's commits and reads, and with its handle it has every commit.
A take-over reads the anchor from the row, where it is fixed for the segment's life. It counts a record as committed only if the anchor has synced it, and commits the rest again. The fence assumes that a take-over may hear the anchor alone.

The first design allowed a single zone once the catalog had called the other two dead. But a compute's fleet also shows nodes that it is cut from as dead, and after a power cut one zone always starts first. So only retiring nodes takes a zone away. Draining [did too at first](../../bugs/0.3.0/bug-stopped-zones-leave-commits-in-one.md).

**Cost.** A wake waits for the quickest node of the slowest zone, and about 1.1 s as a zone dies. While a zone is out, commits go at the anchor's pace, and its death stops them until a roll-over, which needs the catalog. With two zones out, nothing commits.
Before version 8 the anchor isn't recorded, so such a take-over still needs an operator, though it loses nothing.

**Left.** A take-over whose anchor is silent, beside a restarted member, [must wait](../../bugs/open/bug-take-over-waits-for-a-dead-log-node.md).

**Tests.** The log simulator's seeds from 4,000,000,000 crash and pause whole zones, and check each commit's zones. The scenes are `zones`.
