# A small request filled a compute's memory

Found by an independent tester. Requests of 1 to 2 MB each grew a compute by gigabytes: 5,000 savepoints after a copy, an `UPDATE`
of 2,000 columns of a table with a long name, or a drop of the parent of 5,000 keys. An import of that last shape did it to a gateway.

**Cause.** The limit counted what SQLite allocates. The engine's own notes counted only if they asked to, and three of them copied
one long text for each savepoint, column or key.

**Fix.** Each kind of note carries its own charge, which is taken before it is allocated and ends with it: a `Write`, a `Reference`,
and the state of drops that a savepoint keeps. The rows of the engine's own queries count while they are gathered. Past the limit
the statement gets `SQLITE_NOMEM`.

A `Reservation` wouldn't do, since it counts only whole steps of 64 KiB, and a million savepoints can each keep less.

**Cost.** An update of a counter for each note. The names are still copied, so those statements are refused where sharing could
have let them run.

**Test.** The engine's `footprint::a_long_name_is_paid_for_each_time_that_it_is_noted`. It counts the whole heap, and so also
fails for a structure that nobody thought of charging.
