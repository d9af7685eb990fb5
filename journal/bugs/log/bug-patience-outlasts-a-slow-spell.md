# A writer's patience outlasted the slow spell that raised it

Found by an independent test of the core. Nothing is lost.

**How it shows.** All five log disks take 2.5 s a write for most of a minute, and recover. Then two stall. The next commit of a database on those two took 8 to 25 s, with three sound nodes free. With no slow spell it takes 1.1 s.

**Cause.** [Patience](bug-slow-log-disks-never-commit.md) shrinks only with a quick commit, so a database that has been quiet since the spell keeps up to 64 s.

**Options.** A quiet writer can't tell whether the spell is over, and both ideas would bring back some of the [needless roll-overs](bug-busy-log-nodes-keep-writers-rolling-over.md):

- Let patience decay while nothing is uncommitted. On disks that stay slow, a database that pauses between commits would learn it anew each time.
- After a pause, shrink it as soon as one member syncs quickly. That costs less, and only where one node is much quicker than the rest.

**Fix.** The second, but only for a member whose own last sync was slow: over 250 ms, and four times as long. A node that is always quick beside slow ones would otherwise reset the patience in every new segment, and the writer would leave for ever.
A new segment's members have no last sync, so patience that has just been doubled stays. If the third member has stalled too, nothing resets it.
The member must also have synced every record. Without that, a small record between large ones on a slow link passed for a recovery, and a take-over gave up each new segment at the same large record, as a seed of the log simulator showed.

**Test.** `slow_logs::a_writer_soon_leaves_two_stalled_disks_after_a_slow_spell`.

**Also seen, once each, and not traced.** With three nodes at 0.4 s a write and 16 writers of 14 MB records, each node wrote 697 MB for 200 MB of commits. At 1 s a write, none of those commits was acknowledged in 150 s.
