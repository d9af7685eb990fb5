# A migration overwrote a column with its name

An independent tester found it. drizzle-kit renames a column in a rebuild by selecting its new name from the old table. Every user was then called `full_name`, and the migration succeeded. libSQL refuses it.

**Cause.** SQLite takes an unknown name in double quotes for a string, and the engine left that on.

**Fix.** It is off for a statement's own query. Turning it off outright breaks stored views and triggers, so a patch keeps it for expressions from the stored schema. Queries that quote an index's definition keep it too. So does a bare copy of an empty table's columns, since such a file may be in a history that new databases replay.

**Cost.** `WHERE name = "Ann"` now fails, as on libSQL. `CREATE INDEX i ON t ("typo")` still indexes a constant, as in SQLite.

**Test.** `quotes`, in the engine's tests.
