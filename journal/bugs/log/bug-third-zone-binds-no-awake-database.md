# A new third zone binds no awake database (fixed, unless its compute can't hear of it)

An independent reader found it on the simulator, while checking the promise's words "for 15 s". A database woke on two log nodes of zone a and one of b. Zone c's first node joined, and died a second later. A minute after that, with b silent, a commit was acknowledged by a alone. So it was if c lived, and the catalog stopped at that moment.

**Cause.** A segment gets its [anchor](../../decisions/commits/commits-in-two-zones.md) only as it opens. An older one rolled over only if it could span more zones, which needs a working node in c, and the catalog.

**Fix.** Once a writer's fleet names three zones, it commits a record of such a segment only when members in two zones have synced it: `Binding` in `zones.rs`. That needs no other node.
The segment then rolls over at leisure, even to the same three nodes, so that the row has its anchor. It does so at once if a commit waits and no two working members are in different zones.
A take-over likewise counts a record past the last known commit point only if two zones have synced it, and commits the rest again.

**Why it is safe.** Both changes only delay a commit: each quorum that makes one is also a quorum of the row. The row goes on saying "any two", and seals, confirmations and receipts go by that as before. So the rule can lapse at any time, as it does when a zone is retired.
A record that is held back is as one whose acknowledgements are still on their way, which roll-overs and take-overs already allow for. An anchor is never recorded for a segment that may have committed without it. No message or format changes.

**Cost.** One roll-over for each awake database when a third zone is first named, as before. Until the row has the anchor, a take-over after the loss of zone a needs an operator, though it loses nothing. Clusters of one or two zones wait for nothing new.

**Wrong guess.** That a take-over's compute knows the fleet. In the log simulator one that had just started took a record of one zone for committed. With no fleet it now commits the tail again.

## Why the promise keeps its "15 s", and what is left

A compute learns of a zone from the catalog. Take one that is cut from the catalog and from zone c before c is named, with b silent. All that it hears is as in a cluster of two zones whose catalog is down, and there it must go on committing with one log node silent.
So no rule binds it, unless two zones always need an anchor, or commits need the catalog. Word from the log nodes would only move the cut. Nor would it help to list the zone only once every compute has heard: no commit would be safer, and one dead compute would keep the zone unnamed.

A compute that reaches the catalog is now bound from its next heartbeat. So what is left takes a cut, or a catalog that stops within that heartbeat. The promise has since come to [start from a status](../../decisions/commits/when-zones-bind.md), which waits for such a compute.

## Tests

In the scenes `zones`, `so_does_one_that_is_lost_at_once` and `so_does_one_that_is_named_just_before_the_catalog_stops` failed before. `a_third_zone_that_is_lost_at_once_still_has_the_anchor_recorded` checks the roll-over, and `two_zones_still_commit_without_the_catalog_once_a_third_is_named` that nothing else waits.
The log simulator's seeds from 6,000,000,000 start one or two zones late, and check each record that was made after all computes had heard. Without the writer's rule its fifth seed fails, and without the take-over's its 151st. Both are among the teeth.
