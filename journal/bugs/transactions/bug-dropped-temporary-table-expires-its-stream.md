# A dropped temporary table still expired its stream

Found by an independent test of the clients. A Knex connection made a temporary table with `AUTOINCREMENT`, or analyzed one, and dropped it. After its database's next suspend every query got `STREAM_EXPIRED`.

**Cause.** SQLite keeps the empty `sqlite_sequence` or `sqlite_stat1`, and the engine took any row of `temp.sqlite_schema` for an object of the stream's.

**Fix.** SQLite's own tables don't count. The connection that has them is closed, as is any that has written to its temporary database, so no other stream sees them. It costs nothing.

**Test.** The engine's `streams::sqlites_own_temporary_tables_tie_no_stream_to_its_connection`.
