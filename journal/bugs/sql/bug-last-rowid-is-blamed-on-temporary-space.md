# A table with no rowid left was blamed on temporary space

Found by reading the engine's errors. An `INSERT` into an `AUTOINCREMENT` table that had reached the largest rowid failed with
"database or disk is full: the statement passed this database's limit on temporary space".

**Cause.** SQLite has one code for both, and the engine added its explanation to every `SQLITE_FULL`.

**Fix.** Temporary files count their refusals, and the explanation is added only if there was one during the statement. Otherwise the message is SQLite's own. It costs nothing.

**Test.** The engine's `limits::only_a_lack_of_temporary_space_is_blamed_on_it`.
