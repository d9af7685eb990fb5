# A refused call took effect in a rebuild

Found by reading the guards on commands.

**It showed** when a team's token was revoked while its creations were on their way, and the backup later had a gap before them. The rebuild made the databases that had been refused.

**Cause.** The backup holds what was proposed. Beyond a gap a command is replayed without its guard, which would be judged by a table that lacks the gap.

**Fix.** Each member remembers which commands their guards refused, and the backup leaves those out. They changed nothing, so a piece gives the same table with or without them, whoever wrote it.
Judging the guard in the replay was rejected: it would miss a revocation in the gap, and refuse every call that follows a renaming there.

**Left.** A member that has restarted since it applied such a command, and then leads before the backup has it, still stores it.

**Cost.** None.

**Test.** The scene `misled_rebuilds::a_call_that_its_guard_refused_stays_undone_beyond_a_gap`.
