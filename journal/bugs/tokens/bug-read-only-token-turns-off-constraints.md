# A read-only token turned off other streams' constraints

An independent test of the SQL engine found it. A reader set `ignore_check_constraints`, sent the application's `INSERT`, and set it back
with `EXPLAIN PRAGMA`. Writers then stored rows past their `CHECK`s and foreign keys.

**Cause.** A PRAGMA acts while it is prepared, but expires other statements only when it runs. The connection read as having its defaults,
and kept the program without the checks.

**Fix.** A connection forgets its programs whenever the authorizer has seen a setting. The next stream to take it also assigns each such
setting again, which expires the statements that virtual tables keep. Closing such a connection was considered, but many clients send a
PRAGMA on every stream, and each would then parse the schema again.

**Cost.** One PRAGMA for each setting that the last stream touched, and its statements are prepared again.

**Test.** `reuse::a_reader_cannot_turn_off_a_writers_constraints`, in the engine's tests.
