# A writer's patience outlasts a slow spell that ends unseen

Found when `a_writer_soon_leaves_two_stalled_disks_after_a_slow_spell` failed once.

**How it showed.** Half a minute after a slow spell, a commit beside two stalled disks took 3.08 s, against a limit of 2.

**Cause.** That schedule went with the next change of the code, and nine minutes of other seeds didn't bring it back. So the cause is from reading. Patience started afresh only if one member's quick sync directly followed its slow one, and covered the whole tail.
There is no such pair if that member catches up in several syncs, if the writer has rolled over since, or if the member was never slow. The last can be staged at will.

**Fix.** Patience also lapses once the writer has had nothing to commit for 10 s. A busy writer's already falls with each quick commit.

**Cost.** On disks that are always slow, the first commit after a rest may roll over once more.

**Test.** `a_writer_soon_leaves_two_stalled_disks_after_a_slow_spell_of_theirs_alone`.
