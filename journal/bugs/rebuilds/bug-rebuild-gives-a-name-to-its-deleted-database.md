# A rebuild gave a name back to its deleted database

It was suspected from the code, and a test then showed it.

**It showed** when a database was deleted and another was created under its name while the store took no writes, and every catalog disk was then lost. The creation had been acknowledged, and the deletion
had got `OUTCOME_UNKNOWN`. After the rebuild the name led to the old database's rows. The new one was `recovered-ID`, as the report said.

**Cause.** Log nodes keep creations for a rebuild, but not deletions, and the first row to claim a name kept it.

**Fix.** Of the creations that log nodes keep under one name, the last gets it, by the time in its id. A holder in the backup gives it up too, unless it was named later. The earlier databases live on as `recovered-ID`, since no deletion of theirs
was acknowledged, and the report names them.

A first version stored Raft's index with each creation, to order them. The id's time needs no new format. It is when the creation began, so an import that outlasts a namesake's whole life is taken for the earlier, and reported.

**Cost.** None.

**Test.** `catalog_recovery::names::a_name_goes_to_the_last_database_that_was_created_under_it_while_the_store_took_no_writes`.
