# Behind a slow store, changes of settings kept getting `OUTCOME_UNKNOWN`

An independent test of the operator's tools found it.

**It showed** with a store that took 3.5 s for each request, while the catalog had other changes. Most changes of settings, revocations and deletions were told that the store wasn't taking the backup, though every backup succeeded.

**Cause.** The gateway waited twice for 4 s, each time for all changes up to then. So the second wait was for other callers' later changes.

**Fix.** It notes how far the catalog had come with its own change, and waits for that for as long as the backup moves. It gives up after 8 s in which nothing is saved.

**Cost.** One more read of the catalog for each such call.

**Test.** The scene `rebuilds::a_change_waits_for_a_slow_backup_that_moves`.
