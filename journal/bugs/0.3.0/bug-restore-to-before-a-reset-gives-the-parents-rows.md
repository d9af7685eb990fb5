# A restore to before a reset gave the parent's rows

**Found by** an independent tester. Exports and branches by that time did too. A database that was made again gave an empty one.

**Cause.** A branch's first state has the time of its parent's commit, and an empty database's has none.

**Fix.** The row records when the catalog added it. An earlier time that resolves to the oldest state gives `OUTSIDE_HISTORY`. An older row goes by its id's time, which for a reset is a little early.

Recording the first position too proved needless, since the floor is that position for as long as it matters.

**Cost.** About 10 bytes in each new row. A branch's start must be named by its position, or by a time after its creation.

**Test.** `beginnings::history_begins_when_its_database_did`.
