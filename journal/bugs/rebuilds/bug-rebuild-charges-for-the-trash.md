# After a rebuild without the backup's base, a team was charged for ever for its trash

Found by an independent tester: a team with no database and no object was charged 8 MB of its 10.

**Cause.** The rebuilt table lacked the mark that sizes count, so they were added up again. That sum included databases in the trash, which count for nothing, and so were never taken off.

**Fix.** It leaves them out.

**Test.** The state machine's `teams::a_database_that_is_in_the_trash_when_sizes_begin_to_count_is_not_charged`.
