# Replaced log disks took the notes of uploads along

An independent tester found it. Once log disks had been replaced, a rebuild from an old bucket didn't name a database that had lost commits.

**Cause.** Log nodes [handed on](bug-replaced-log-disks-take-their-notes-along.md) their notes of decisions, but not of uploads.

**Fix.** They hand on both, with the mark that stands for overwritten uploads. A drain makes uploads itself, so a draining node also hands on each new note as it is made.

**Why it is safe.** A rebuild and the fence go by the latest note of each database on any node, so a copy tells them nothing that its source wouldn't have. A copy that overflows a ring raises the mark, as any note does. An upload that no backup is known to have bears the highest progress, which its receiver must not take for the catalog's. 7bae59b3 would, so these notes go only at version 8.

**Cost.** Each log node sends a newcomer up to about 400 kB. If that overflows its ring, a rebuild from a bucket that is older than the overwritten notes doubts every database.

As for decisions, the drain doesn't wait for the call. A disk that is lost before it has been drained, together with all that share its notes, leaves only the report's general warning.

**Tests.** The scenes `lost_decisions::the_note_of_an_upload_outlasts_log_disks_that_are_replaced_one_at_a_time` and `so_does_one_that_is_made_while_all_its_log_nodes_drain`, and the log's `another_nodes_overwritten_upload_needs_a_later_backup`.
