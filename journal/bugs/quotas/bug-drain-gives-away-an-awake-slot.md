# A drain gave a database's place in the `awake` quota away

Found by an independent test of the operator's tools. A team was at its quota of awake databases, and another of its databases was being asked for. After a drain the busy one got 429, for as long as its rival stayed awake.

**Cause.** A drain moves a database by a suspend and a wake. Between them it is idle, and its place was anyone's.

**Fix.** The catalog's leader keeps the place from the time that it asks for the move until the database has woken again, or for 3 s after the suspend. The table's rule is unchanged, since logs are replayed.
So a change of leader in that moment still frees the place. A team that is over a lowered quota gets 429 for that wake, as for any other.

**Cost.** If nobody asks for the moved database, its place is free 3 s later than it was.

**Test.** The scene `hand_overs::a_drained_database_keeps_its_place_in_the_quota_of_awake_ones`. Its first form passed without the fix, since its first write met the drain and woke the database at once.
