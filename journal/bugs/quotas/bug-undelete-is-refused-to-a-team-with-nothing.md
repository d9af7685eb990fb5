# An undelete was refused to a team with nothing

Found by an independent test of the management calls. A team's only database, whose history had passed its quota, couldn't be
undeleted, and the team had nothing else to delete.

**Cause.** An undelete was admitted like a new database, by all that it stores.

**Fix.** It needs room only for its size. That is a new command, since older logs must give the same verdicts when they are
replayed.

**Cost.** An undelete can put a team back over its quota, as it was before the deletion.

**Test.** `isolation::quotas::an_undelete_needs_room_for_the_databases_size_and_not_its_history`.
