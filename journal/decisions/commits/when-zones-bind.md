# When zones bind, and giving one up

Two bugs had one root: the catalog didn't know whether commits were in two zones.

- The promise started "15 s" after a third zone was named. A compute that was cut from the catalog went on committing in one zone for as long as the cut lasted. [No rule can bind that compute](../../bugs/log/bug-third-zone-binds-no-awake-database.md), so the promise was wrong.
- A power cut that came after a zone's loss stranded 2 to 10% of the writing databases, with every disk sound. A closed segment's tail comes back at a log node's restart, and looks to the fence like a successor that the catalog has forgotten. Beside two silent machines no word could give that up, and only `retire` helped.

## When the promise starts

| option | verdict |
| --- | --- |
| every compute has reported a fleet with three zones | one dead compute would hold it up for good, though its databases have long been taken over |
| no row has an open segment that could commit in one zone | true only for a moment: a compute with an old fleet can record such a segment just afterwards |
| the catalog refuses such segments, and then waits until the rows list none (chosen) | needs no word from any compute |

The table has a *rule* with two steps, in `catalog-state/src/zones.rs`. The leader proposes both, from version 9 on.

1. **Require.** From here on a `Switch` is refused if some quorum of its segment could lie in one zone, by the table's zones and the `Switch`'s anchors. Its writer ends, as after any refusal, and the database wakes or is taken over again.
2. **Bind.** The leader has then looked at every row with a segment, and has waited until those that could have committed in one zone have left their rows, that is, are closed and uploaded. `nodes list` shows this step.

The rule goes when a log node changes its zone, or a retirement leaves fewer than three. Each step names the count of nodes' changes that it rests on, so one that was overtaken is refused.

**Why the status is true.** A segment commits only once the catalog has recorded it. After step 1 no loose one is recorded, so the leader's list can only shrink, and at step 2 it is empty. A closed segment's row no longer says who its anchor was, so the list errs on the side of waiting. The fence and a rebuild also list segments, but only sealed ones.

## Giving up a zone

**The fence.** It already let one silent *machine* be given up, because every commit is on two. It now does the same for one *zone*, if the restarted table has the rule, and every silent or changed disk names that zone.
A `Switch` that the table has forgotten came after the table's state, and so was applied under the rule. Each commit of its segment is then on a node outside the silent zone, which has answered from the disk that it had. That is all that the argument for one machine uses.
A row that an earlier fence has marked is in doubt about an earlier `Switch`. So step 1 waits until no row has a mark, and a fence in between voids it.

If the fence lists such a segment, the seats that no holder has go first to silent nodes. Two of those would leave a take-over that can give up neither, so a zone gets one seat. Every holder that answered has its own.

**A take-over.** A segment with two members in the lost zone has its anchor outside it. The anchor is in every quorum, so its disk has every commit. If the anchor has restarted, the take-over still waits for the other two, but both can now be given up while it answers from the disk that it had. Receipts are asked for first, as before.

**Notes.** `go-on` passes over silent log nodes when the gate reads the notes of revocations and the like. Those went to any two machines, which could share a zone. They now need two zones, where three are named. With two zones down no such change is acknowledged, and nothing commits then either.

**A rebuild** gives up no zone. Its table may be of any age, so its rule proves nothing.

**What it doesn't cover.** A zone that is given up is the one bad disk, so an old disk beside it can lose a commit, as beside one node. One such case is new: old catalog disks may have forgotten a retirement that ended the rule.

A restore, an erasure, a token and a budget don't touch the rule. A new leader repeats the look at the rows, unless zones already bind.

## A zone that is lost soon after another returns

In this history zone c returns, zone b's log nodes pause and later restart, and zone a is lost. Some databases waited, with nothing lost. On the last release that happened in four runs of four, to 1 to 4 of 12 databases. In each run the refusal that we read named one silent log node and offered `go-on`, which then succeeded.
One silent member means that those databases spanned all three zones, with a second member restarted and the third trusted.

The wait is needed. The last commit may be on the silent member and the restarted one, whose disk may have gone back, and the third then shows nothing. It is [the first of the needed waits](needed-waits.md). A database that hasn't moved yet has a restarted anchor, and needs the same wait: `waiting_for_that_zone_keeps_a_commit_that_the_anchors_old_disk_lacks` has that history. Only its way out was missing.
So a check of that history must not ask that every database serves unaided. It may ask that each serves after `go-on`, with every row, as the scenes do.

## Tests

A check that waits a fixed time, and then asks that a cut compute commits nothing, asks too much. `zones_do_not_bind_while_a_compute_that_cannot_hear_of_the_third_may_commit` replaces the expected failure. It asks that the status stays off during the cut, and that no commit is made in one zone once it is on.

The scenes `lost_zones` have six log nodes, so that databases can wake while a zone stays away. They lose a zone under load, cut the power 0.4 to 60 s later, and require every commit and progress after `go-on`. Others could refute the argument: a forgotten wake with one holder in the lost zone, silent nodes in two zones, and an anchor that comes back empty.

## The second reading

**Notes in one zone (fixed).** The leader left out log nodes that were drained and stopped before it counted zones. With one of three zones in that state, two nodes of one zone could acknowledge a revocation, though zones still bound and `go-on` could give that zone up. It showed on real processes. Such nodes now count wherever three zones are named, and `nor_once_a_zone_is_drained_and_stopped` fails without that.

**The fence's rule had no scene that refuted a rash version.** These are the results of changing it:

| change | what fails |
| --- | --- |
| no zone is ever given up | two of the first scenes, at `go-on` |
| nodes of any zones are given up | only the new `nor_one_of_a_forgotten_roll_over_whose_copies_are_in_two_silent_zones`, which loses a commit |
| a zone is given up without the table's rule | the new `nor_if_both_are_in_one_of_only_two_zones`, which loses a commit |
| a zone may get two seats | nothing, so that part rests on its argument |

A forgotten wake whose only log node to answer shows no record is lost if `go-on` passes over both of the others. That is so with two zones too, where the rule is off. It takes old catalog disks beside two nodes that are given up, which is beyond the promise.

**The two checks do ask too much.** A compute that is cut off can't be bound, and word from the log nodes would only move the cut. On real processes the status stayed off through 50 s of the cut, and came on 6 s after its end. One zone then acknowledged nothing, even with the cut put back. The scene asks the same.
The wait after a zone's return is needed too, but no scene had that history. `going_on_is_enough_for_a_zone_that_is_lost_soon_after_another_returns` now has it, and requires every row with no retirement. On real processes, one run of three waited, and `go-on` alone ended that.

**The other changed tests** are as strict as before. `begin_a_wake` and `suspend_unheard` only make sure of the state that their scenes start from, and the list's test asks for one more line.

**A scene that was wrong.** `so_does_one_that_is_named_just_before_the_catalog_stops` paused only zone b, and took any commit for one in zone a alone. On one seed the database had already moved into zone c, whose log node held the commit. The scene now pauses both zones, so a commit in zone a alone still fails it.

**Tried without a find,** on real processes: a zone's loss under load, then a power cut, `go-on`, that zone's return and another's loss; the same after an upgrade from 0.3.0 a node at a time; writes in one zone at the moment that zones bind; and creations, suspends and revocations beside a zone that is down, drained, retired or renamed, or beside nodes with no zone.

Log nodes that name three zones but one machine can no longer take a creation's note. No database could wake on them before either.

## A check that asks too much

An outside script cuts a compute from the catalog, names a third zone, waits 20 s, and expects no commit in one zone. It still fails, and must: that compute can't tell its cluster from one of two zones without a catalog, where it has to go on.
The promise hasn't started there, since `zones_bind` stays false. `zones_do_not_bind_while_a_compute_that_cannot_hear_of_the_third_may_commit` makes the same cut, checks that status, and then makes the script's own check once it is true.
