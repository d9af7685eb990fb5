# A damaged piece of the backup undid a deletion

An independent test of the operator's tools found it.

**It showed** as a deleted database that read again, while the report said that deletions were kept.

**Cause.** After a gap the rebuild dropped the change that lifted the database's protection, so the deletion was refused, and it dropped that verdict too.

**Fix.** Commands from after a gap are replayed at their own times, with the changes of settings between them, and none may do what can't be undone. An erasure
only fills the trash, for at least a week, and is reported, as is each command that is refused. A `Create` only names what was found, and never spends its id.

**Cost.** None.

**Test.** `catalog_recovery::damaged_backups::commands_after_a_gap_destroy_nothing_and_deletions_are_kept`.
