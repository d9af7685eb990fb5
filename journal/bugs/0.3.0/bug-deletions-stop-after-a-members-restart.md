# Deletions stopped for ten minutes after a member's restart

The simulator found it, with seeds 41000000 and 41000009 at 29015581. Every machine's clock was up to five minutes off. A catalog member was replaced or restarted, and every deletion then got 503, long after the faults had ended.

**Cause.** The member came back with another clock, which moved the median by minutes. The cluster [holds such a jump off](bug-brief-clock-step-spoils-later-restores.md) for ten minutes. It refused deletions meanwhile, since a jump that proves right would cut their time in the trash short.

**Fix.** The time is one of two, so a stay in the trash counts from the later. After a jump back, that is the cluster's own time. After a jump ahead, the leader first records the later time, with `Op::TrashFrom`. That op only lengthens stays, and has no effect once its time has passed. So nothing is left to undo if the deletion fails, or the leader changes.

**Not chosen.** Dating the whole Raft entry ahead would end other databases' stays early. Lengthening the stay after the deletion takes a second op, which a change of leader could lose.

**Cost.** During a held jump ahead, a deletion takes two Raft entries. A database can stay in the trash longer than its window, by as much as the jump.
So a jump of over an hour still stops deletions, as does a jump ahead before the upgrade is final. Expiries of previews still wait.

**Tests.** The scenes in `clock_jumps`. The two that need a deletion to succeed fail without the fix.
