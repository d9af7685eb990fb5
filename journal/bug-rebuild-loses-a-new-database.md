# A rebuild lost a database that had just been created

It was found by reading, while the rebuild's other losses were being fixed.

**It showed** when every catalog disk was lost within a second of a creation. A database that had never been written was gone, and the report didn't name it. One that had been came back as `recovered-ID`, with no team.

**Cause.** A creation was acknowledged before the backup had it, and nothing else knows of an empty database.

**Fix.** Every creation, import, branch and copy waits for the backup. If the catalog is lost or rebuilt during the wait, the call gets `OUTCOME_UNKNOWN`.

**Still open.** If the leader has waited 4 s for the store, the creation is acknowledged all the same, and is lost if every catalog disk goes before the store is back.
Answering `OUTCOME_UNKNOWN` there, as a deletion does, would close the gap (`IfStalled::Fail`). But then every creation would fail throughout any outage of the store, which wakes of new
databases and commits ride out, and several tests rely on that. That ordinary fault seemed to matter more than an empty database under two faults at once.

**Cost.** A creation takes one or two writes to the store longer, and 4 s longer in an outage. Creations that are under way together share those writes.

**Tests.** `catalog_recovery::names::a_database_that_was_just_created_keeps_its_name_and_team`. What is open is shown by
`a_database_that_was_created_while_the_store_took_no_writes_is_kept_or_reported`, which is expected to fail.
