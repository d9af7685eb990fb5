# A reset barred only some copies

The journal had it first. A copy beyond the latest 4,096, or one whose first push landed during the reset, pushed its discarded writes again.

**Cause.** The marks travel in the new branch's row, which is bounded, and are read before the old branch stops.

**Fix.** Such a copy finds no mark, so the gateway [looks in the trash](../open/bug-push-reaches-a-later-namesake.md). The old branch is there, with every mark, for its history window.

The gateway then bars the others, up to 250,000, in commits of their own. A restore's note names the position before it, and whichever primary pays the note reads the other marks there.

That position expires, and the note used to wait for a copy. So a primary that finds such a note as it starts, or whose restore fails to pay it, now pays it at once, and stays awake until it has.

**Cost.** A reset takes a commit for each 4,096 copies, if it has that many. While a limit keeps the marks out, each wake tries once.

**Still open.** The position still expires if a size limit, a quota or an outage keeps the marks out for a whole history window. A pin would keep discarded rows beyond the window, for as long as the database sleeps.

**Tests.** `a_reset_bars_any_number_of_copies`, `a_restore_that_is_cut_short_carries_any_number_of_marks` and `the_next_primary_writes_them_before_any_copy_comes`. `it_does_so_even_if_a_size_limit_keeps_them_out_for_the_whole_history_window` is expected to fail.

## In 0.4.0

Once the position has expired, the mark `unmarked copies` stops every copy that has no mark, and each older mark that the restore has brought back becomes a bar. `no_copy_without_a_mark_pushes_if_a_size_limit_has_kept_them_out_for_the_whole_history_window` replaces the expected failure. A later reading held every path to one rule, that a copy whose mark isn't certain can't push, and found four that broke it:

- Bars passed over any name with a slash, which a client's name may have. They now pass over only pushes' notes.
- No restore carried a name of over 128 bytes. Such a client can't push now.
- A restore whose query for the marks failed for good, as by damage, went on with none. It now reads them from the history, or counts them as lost.
- A reset deleted `unmarked copies` even if it had barred only the latest 250,000, or could no longer read the old branch. It now leaves it. No test shows this one.

A restore that can't read the schema, or a reset that can't read the marks, doesn't know whether there are copies. Writing `unmarked copies` then would give a table of marks to every database that recovers from such damage. So that mark stays owed in the catalog's row until a copy pushes. The tests are `a_push_undoes_no_reset_of_a_damaged_branch` and `a_push_undoes_no_restore_from_a_damaged_schema`.
