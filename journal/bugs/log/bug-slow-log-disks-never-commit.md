# Nothing committed while every sync took 1.5 s

Found by an independent test of the log and the catalog.

**How it showed.** No commit in 40 s, for 159 appends that the log nodes took.

**Cause.** A writer gave up a segment after a fixed second of silence. The new segment started below the record, so it all began again.

**Fix.** The time doubles with each segment that is given up, and shrinks only when a commit shows that syncs are quick again (`writer/src/patience.rs`). Doubling by failed openings would not have done, since every `Switch` resets those.

The opposite mistake was beside it: any answer ended a member's silence, so two hung disks were never left while their nodes confirmed reads. A sync now has a clock of its own.

**Cost.** After several roll-overs with no commit, a writer is slower to leave two members that hang. Dead ones are left as quickly as before.

**Test.** The scenes `slow_logs::commits_go_on_while_every_sync_takes_seconds` and `a_writer_leaves_two_stalled_disks_though_their_nodes_confirm_its_reads`.
