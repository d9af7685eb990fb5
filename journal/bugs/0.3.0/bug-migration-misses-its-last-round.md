# A migration was `done`, and had missed a database of its last round

**Found by** the project's own review, which put it in the manual. A database that was created, renamed or restored during the last round never got the script.

**Cause.** The gateway read the round's newcomers, visited them, and then reported `done` whatever had come since.

**Fix.** The catalog refuses `done` if a database has come in the present round, and the gateway then runs another.

A branch of a selected database's present doesn't count, or steady sign-ups would keep every migration running. It began in this round, since a round's start refuses those under way. Its parent either came in this round and counts itself, or was there before. Every database from before has the script if the round's newcomers all had it. A newcomer that has gone before its visit can't show that, and so costs another round too.

**Cost.** Steady creations of any other kind keep a migration running until a round has none. It needs the cluster's version 8.

**Test.** `migrations::a_migration_is_not_done_in_a_round_in_which_a_database_came_that_may_lack_it`, in the catalog's state tests.
