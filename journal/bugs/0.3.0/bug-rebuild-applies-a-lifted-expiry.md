# A rebuild deleted a database for an expiry that had been lifted

An independent tester found it.

**It showed** after a recovery from a copy of the bucket that lacked an undeletion, or the expiry's removal. The database's later commits were recovered, and it went to the trash at once.

**Cause.** A rebuild compared commits with deletions, but not with expiries. Unlike an undeletion, it also left the expiry of a database that it brought back.

**Fix.** Bringing a database back lifts its expiry. A rebuild that can't prove its backup whole lifts each expiry that a commit has followed, and reports every one that is due.

**Cost.** Such a rebuild reads every row once more.

**Test.** The scene `old_buckets::a_database_that_was_written_after_its_expiry_is_not_deleted_for_it`.
