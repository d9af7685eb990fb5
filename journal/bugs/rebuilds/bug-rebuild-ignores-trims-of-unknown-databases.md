# A rebuild ignored the log nodes' notes of a database that had no row

An independent test of the operator's tools found it.

**It showed** in two ways, when the store had lost a database's only head. One that was created after a gap in the backup was served empty. One that was created after an old copy of the bucket was gone. The report named neither.

**Cause.** The note of a trim counted only for an id with a row, since any other might have been erased. But a creation after a gap is replayed only after the notes are read, and an erasure leaves a trace: a spent id, or a `Purge` or `Trimmed` after the gap.

**Fix.** A note counts for an id that is created after the gap and not erased there, which then gives `DAMAGED`. Any other id with a note, no row and no trace of an erasure is reported. It gets no row, since a lost piece may have erased it.

The same test found that a second census, or a second attempt, got no uploads. [The notes on disk](bug-rebuild-misses-a-lost-head-that-the-backup-lacks.md) cured that.

**Cost.** One more listing for each database that was created after a gap and never written.

**Tests.** `catalog_recovery::old_copies::a_database_from_after_a_gap_is_not_served_empty_for_lack_of_its_head` and `a_database_that_only_the_log_nodes_notes_show_is_reported`.
