# An upload filled a database beyond its token's reach

**Found by** an independent tester. The waiting database was renamed out of the token's prefix while the file was on its way.

**Cause.** The creation named the waiting row by id alone.

**Fix.** [The guard](bug-reset-overwrites-a-renamed-database.md) refuses it.

**Cost.** The file must be sent again, to the new name.

**Test.** `isolation::uploads::an_upload_fills_no_database_that_is_renamed_meanwhile`.
