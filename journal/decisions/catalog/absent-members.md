# Restarting one member of the catalog while another is away

**Problem.** The restart gate waits for every other voter. With one member dead and another restarted, wakes stopped for good. `retire` needs a leader, so it was refused too.
Waiting is right as far as it goes: the restarted member's disk may be old, and an entry that it and the dead one committed may be on no other disk.

## Options

| option | why not |
| --- | --- |
| Go on after a time, if the backup and the log nodes know of nothing newer | They are up to a second behind. A wake and its first commit fit in that, so it trades a right answer for time |
| Keep a count of starts in the store | It catches a disk from an earlier process, but not a copy taken while the last one ran |
| Rebuild from the log nodes | It keeps every commit, but takes over every awake database, and can lose the last second's other commands, which waiting would have kept |
| Take a silent member's vote away, through Raft | Exact, and a few lines. But three voters become two. If the second then dies for good, the first can't come back without surgery on Raft's log |
| Have the leader record in the store who is in step, before it commits without one | Exact, but a slow follower then costs the commands behind it a store round |
| **Pledges** | Built |

None of the others was built; each fails on paper.

## Pledges

What a restarted member lacks is its own side of one link. If the link was closed at a known point, the state at that point answers for it. So a member closes the link to a silent one, and
leaves its vote and last log id with the rest. Raft's membership doesn't change, so any two members still make a majority.

A pledge is symmetric. If A dies, then B dies, and A comes back, B's pledge against A lets A through the gate with C alone. Taking votes away can't do that.

The hard part is withdrawal, since a pledge that outlives its truth lets an old disk through.

- Holders pull pledges, and drop any answer that a withdrawal has overtaken. With pushes, a paused holder could read a dead process's pledge after its successor's withdrawal.
- The holder may be the one that is away. The maker then raises its epoch in the store, which whoever uses a pledge reads first. The store isn't needed while everyone answers, so a store that
  refuses writes doesn't keep a member out.
- A new process doesn't know what its predecessors pledged, so it withdraws everything before Raft starts.
- A raise that was given up can still land, and void a later pledge. That is safe but would be for good, so a pledge reads its epoch again every 5 s.

## What still needs an operator

If the member dies just as another restarts, or all restart and one stays away, no pledge exists. `retire` now reaches members that have no leader. They count the silent one as a lost disk, which is
the case that the [witnesses](catalog-behind.md) already judge, and leap 4,096 terms in case it is alive after all.
