# Undoing a restore gave an AUTOINCREMENT rowid twice

An independent test of storage found it. A concurrent transaction reserved rowid 2 after a restore, the restore was undone, and the
transaction committed a row 2 into a table whose own row 2 had been deleted.

**Cause.** A replay compared its rowids with `sqlite_sequence` only if some statement had added rows without a reservation. A restore runs
no statement. Renaming another table into place had the same effect.

**Fix.** A reservation notes the schema's version, which includes the restore's epoch. If that has changed, the replay compares.

**Cost.** After a change of schema, a restore or a very large commit, an open transaction conflicts if a higher `AUTOINCREMENT` rowid has
committed than the one that it reserved.

**Test.** `concurrent::autoincrement_never_gives_a_rowid_that_a_restore_or_a_rename_brought`, in the engine's tests.
