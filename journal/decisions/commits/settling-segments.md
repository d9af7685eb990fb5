# Settling a segment before the catalog ends it

**Problem.** A writer rolls from A, B, C to A, B, D while the catalog is down. After a restart only D shows the new segment. The fence and the rebuild gave its other seats to nodes that had answered, and listed it in place of the old one.
The take-over then heard "all three members", and neither waited for A nor sealed A and B.

**Rule.** Nobody ends a segment on less evidence than a take-over needs. `backup/chain/settled.rs` has the test, and both the fence and the rebuild use it. A row's segments change only when the open one and every unlisted successor are settled.

**Why it is safe.** If the `Switch` never applied, each commit is on a quorum of the old segment. If it was forgotten, each later commit is on a quorum of the new one. The catalog can't tell which, so it meets every quorum of both, and that also stops the old writer.

- Two members with handles have all that they acknowledged, and meet every quorum.
- If no possible member is silent, every copy that still exists has been read.
- With one machine silent, every commit has a copy on another. That copy is sound if its process has run since the catalog last heard of it, or else by the operator's word, which a changed id or a low stamp overrules.

Free seats go first to silent nodes, and then to lost disks under their old ids. So a take-over misses those that may have had a commit. Any other stand-in has shown a sound disk without the segment.

## What the first design lacked

- **An empty copy proves no membership.** A spare that answered the `Open` late has a handle too. Beside D it would pass for a second trusted member. Only copies that were written to count, unless there is none.
- **A log node can't tell that its disk is old** until the catalog serves. So the fence asks for each disk's stamp.
- **A new segment may not have caught up.** Closing the old one at the new one's start would drop two copies for one. The plan was to keep both listed. It is simpler to close the old one later, where its second copy ends: one term has the same record at each position. A writer of 0.2 would tell the old members to drop those records, so this waits for version 8.
- **A silent member may have that second copy.** The exhaustive test found this. So a record with one known copy in each segment waits for it, unless it is given up.
- **Silent nodes can outnumber the free seats,** as the same test showed. The catalog then waits until the rest are given up.

**Cost.** A wait, which takes a roll-over or a wake that is under way as most members restart, a silent log node, and a restart or silence of another. At first [the whole catalog waited](../../bugs/0.3.0/bug-one-roll-over-stops-the-catalog.md) in every case.

**Left.** A forgotten segment can still hide on two machines that are both given up, or on an undetected old disk beside a silent node. Refusing `go-on` for every pair of silent machines would stop the catalog after each power cut that loses a zone.

**Tests.** `settled` in catalog-state tries 7,776 states of five nodes in eight phases of a roll-over. The scenes are `half_roll_overs`.
