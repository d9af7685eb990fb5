# A rebuild served an older state, unreported, if the store had lost a head that the backup lacked (open in part)

An independent tester suspected it, and a script then showed it in all of its three runs.

**It showed** when a database had been uploaded and its log trimmed since the backup's last piece, every catalog disk was lost, and the store had lost that head. The backup had no gap, and the report no finding.
With the head put back, a second rebuild recovered only a database that had had no head before.

**Cause.** The older head was there, as the row said, so the database counted as settled and wasn't looked into. Nor was it at the second rebuild, since the first had vouched for it.
The log nodes knew better: they remember their latest trims for a catalog that restarts, and forgot them when the rebuild sealed them.

**Fix.** They now hand those over as they are sealed. A known database that ends before such a position of its own lineage, or a later one, is reported as having lost commits. So a second rebuild looks for its head, until it is written.

**Cost.** `Sealed` has up to 8,192 more entries.

**Still open.** That memory is all the evidence that is used. It is gone once the segment's log nodes have restarted, have heard of 8,192 later uploads, or were sealed by an attempt that didn't end. It also lacks a trim whose notice was lost.
Storing trims would need a new format and a write for each upload, and wasn't tried. A pack of a later generation proves nothing, since an unfinished upload leaves one too, and a small database has only its head.

**Tests.** `catalog_recovery::unreadable_heads::a_missing_head_that_only_the_log_nodes_remember_*`. `a_missing_head_that_the_backup_lacks_is_reported_after_the_log_nodes_restart` is expected to fail.
