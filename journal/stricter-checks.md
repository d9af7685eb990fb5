# Making the checks as strict as they were, and wider

**Problem.** A review of the tests at 73f3dc6 found some that had lost their edge, and kinds of request and fault that no check drew. Many bugs were in just those places.

**The rule for all of it.** No old seed's schedule or weather changes. New faults have new kinds of episode, a new option, or a new range of seeds.

## The log simulator

Seeds from 1,000,000,000 on draw as before, and then add slow disks, slow records or aimed damage. The first two last past healing, since the bugs were writers that never got through at all.

*A node that lost a record is not trusted* had survived 100,000 seeds. To matter, a commit must be on two disks only, its writer must die before it announces the commit point, one copy must be found damaged by the
take-over's own fetch, and the other must stay out of reach through two rounds of sealing. Chance had once lined that up. Now a fault is aimed at the acknowledgement, and the rule's removal is caught within 100 seeds.

On 73f3dc6 the fifth of these seeds finds [the slow disks' bug](bug-slow-log-disks-never-commit.md). All 46 weakened rules are caught, the hardest at seed 38,937.

The slow seeds found three more bugs: [a forgotten segment](bug-log-node-forgets-a-slow-take-over.md), [a superseded take-over](bug-superseded-take-over-never-ends.md) and [a tail too long for its log](bug-tail-outgrows-a-small-log.md).
Two things were the new weather's own fault, and were changed:

- Each message that the storm lost had all those behind it sent again, so a slow link was left with minutes of copies. TCP loses no single message. During the storm a link now drops records once it is 10 s behind.
- A slow disk can need more than 180 s for its backlog. Slow seeds have 900 s to converge, and the others 180 s as before.

## Scenes

Scenes ran only without detours. Each now also runs on two seeds with detours on everywhere. Seven need their cuts or slow links to hold, and stay as they were. The fault run and the simulator have `--detours-everywhere`.

`a_slow_compute_is_drained` has its bound of 1,500 ms again. Its first fault is a scene of its own, and [an open bug](bug-often-late-compute-is-not-drained.md).

Three fixes had [rested on reading the code](fault-run.md). A create's `CONFLICT` and the missing window now have scenes, in `held_up_calls.rs`. A create's `INTERNAL` has a unit test, since the answer races the gateway's exit.

## Episodes

`undeletions`, `cancellations`, `damaged-objects` and `ending-tokens` each act on a database while nodes fail. The checker learned three things for them, each with tests that it still fails otherwise:
a database may come back, a cancel may interrupt a statement, and `DAMAGED` may come while an object is spoilt.

The first runs showed `DAMAGED` for about a second after the object was put back, because a page server pauses before it reads again. The checker allows 5 s.

Since then about 240 seeds of the simulator with these episodes have passed, and a run of 70 s on real processes. So have 400 new seeds with the usual episodes, half of them with detours everywhere.

The audit log and the cluster's identity still have only their own tests.
