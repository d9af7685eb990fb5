# A warming returned before the disk had it

Found by an independent tester. On a slow disk, a server that was killed just after `db warm` had a fraction of the database.

**Cause.** A range in the queue of writes counted as copied.

**Fix.** The tier syncs its index in each round, and says how many of a resident's bytes are unsynced. Those count as lacking, and a new home waits for them.

**Cost.** A third sync in a round of writes. The call lasts as long as the disk needs.

**Test.** `a_warmed_database_is_on_a_slow_disk_when_the_call_returns`.
