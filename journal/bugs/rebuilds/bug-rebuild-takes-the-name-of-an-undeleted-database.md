# A rebuild took the name of an undeleted database

An independent test of [the fix for reused names](bug-rebuild-gives-a-name-to-its-deleted-database.md) found it. That fix brought it in.

**It showed** when, while the store took no writes, a database was replaced by a namesake, the namesake was deleted, and the first was undeleted and written. After a rebuild the name led to the abandoned one, as the report said.

**Cause.** The last creation always got the name. Log nodes keep no undeletions.

**Fix.** A database gets the name back if its last commit is later than the namesake's creation and commits, and a page server has its row of that wake, under that name.

A later commit alone isn't enough: the database may have been undeleted under another name, and the namesake be in use. So if no page server has the row any more, the acknowledged creation keeps the name, and the report
names the other. The undeletion was never acknowledged.

**Cost.** None.

**Test.** `catalog_recovery::names::a_name_goes_back_to_a_database_that_was_undeleted_under_it_while_the_store_took_no_writes`.
