# A rebuild lost a database that had just been created

It was found by reading, while the rebuild's other losses were being fixed.

**It showed** when every catalog disk was lost within a second of a creation. A database that had never been written was gone, and the report didn't name it. One that had been came back as `recovered-ID`, with no team.

**Cause.** A creation was acknowledged before the backup had it, and nothing else knows of an empty database.

**Fix.** Every creation, import, branch and copy waits for the backup. If the catalog is lost or rebuilt during the wait, the call gets `OUTCOME_UNKNOWN`.

At first a creation was acknowledged all the same once the leader had waited 4 s for the store, and was then lost if every catalog disk went before the store was back.
Answering `OUTCOME_UNKNOWN` there would have failed every creation throughout any outage of the store, which wakes of new databases and commits ride out.
So the gateway now leaves the row with the log nodes of two machines, and checks that no rebuild has begun meanwhile. They sync it to a file, give it to a rebuild, and drop it once a backup has caught up.

**Cost.** A creation takes one or two writes to the store longer, and 4 s longer in an outage. Creations that are under way together share those writes.
In an outage it gets `OUTCOME_UNKNOWN` unless log nodes on two machines answer, and each of those keeps 10,000 rows at most.

**Tests.** In `catalog_recovery::names`: `a_database_that_was_just_created_keeps_its_name_and_team`, `a_database_that_was_created_while_the_store_took_no_writes_survives_a_rebuild`
and `a_creation_that_only_the_catalog_could_keep_is_not_acknowledged`.
