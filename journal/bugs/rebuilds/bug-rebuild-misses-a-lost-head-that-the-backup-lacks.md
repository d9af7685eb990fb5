# A rebuild served an older state, unreported, if the store had lost a head that the backup lacked

An independent tester suspected it, and a script then showed it in all of its three runs.

**It showed** when a database had been uploaded and its log trimmed since the backup's last piece, every catalog disk was lost, and the store had lost that head. The backup had no gap, and the report no finding.
With the head put back, a second rebuild recovered only a database that had had no head before.

**Cause.** The older head was there, as the row said, so the database counted as settled and wasn't looked into. Nor was it at the second rebuild, since the first had vouched for it.
The log nodes knew better: they remember their latest trims for a catalog that restarts, and forgot them when the rebuild sealed them.

**A first fix** had them hand those over as they are sealed. A known database that ends before such a position of its own lineage, or a later one, is reported as having lost commits. So a second rebuild looks for its head, until it is written.
But that memory was gone after a restart, 8,192 later uploads or an earlier seal, and lacked a trim that came by a poll.

**Fix.** A log node now keeps a note of each database's latest trim in a file of fixed size, `trims`, whichever way the trim came. It syncs that before it cuts, reuses or removes a file of the log, since until then a restart finds the records themselves.
So no trim or suspend waits for a sync. A seal clears nothing: a note from before a rebuild is of an earlier lineage, and says nothing of the rebuilt row.

A note makes way only once the backup has its upload. The node asks when half of them wait for that, and a trim that finds no room waits. The file also says how far the backup then reached.
If the store has since lost those pieces, the rebuild reports that commits may be lost unseen, and vouches for no database. It can't name those whose notes have gone: with the pieces and the head both lost, that would take a copy of the catalog on the log nodes.

| considered, not built | why not |
| --- | --- |
| newer objects in the store as evidence | an unfinished upload leaves a pack of a later generation too, and a small database has only its head |
| no trim until the backup has the head | every stall of the backup would fill the log, and a small log would be trimmed a second late. It also leaves no trace if the store loses that piece with the head |
| reporting every backup that ends before what the log nodes have heard | nearly all do, and it names no database |

**Cost.** A new stored format, `TWtr`, which an older release ignores. Up to 512 KiB in each log node's folder, and one more sync in a batch that frees a file, if there are new notes.
A node asks for a backup once for each 4,096 databases that it trims, or 128 with the smallest log. While the backup is stalled and uploads succeed, it trims for only 4,096 to 8,192 databases.
It also acts on no poll of a further uploaded one, so a take-over or repair of that is left to the catalog's leader. If the file can't be written, the node warns and frees its files anyway. Speed wasn't measured.
In an independent test with the backup stalled, 300 databases and a log of 16 MB, a busy writer made 48 commits in 22 s, where it had made 622. It was back to speed 0.2 s after the stall.

**Tests.** `catalog_recovery::unreadable_heads::a_missing_head_that_*`, `catalog_recovery::heads::unsaved`, and the log node's `trims::tests`.
Of those, `a_database_whose_note_was_replaced_is_named_if_its_head_and_those_pieces_are_lost` is expected to fail.

**Since.** What was open above is closed by [one kind of note](../../decisions/catalog/one-kind-of-note.md), and no test of it is expected to fail any more.
