# A reset barred only some copies

The journal had it first. A copy beyond the latest 4,096, or one whose first push landed during the reset, pushed its discarded writes again.

**Cause.** The marks travel in the new branch's row, which is bounded, and are read before the old branch stops.

**Fix.** Such a copy finds no mark, so the gateway [looks in the trash](bug-push-reaches-a-later-namesake.md). The old branch is there, with every mark, for its history window.

The gateway then bars the others, up to 250,000, in commits of their own. A restore's note names the position before it, and whichever primary pays the note reads the other marks there.

That position expires, and the note used to wait for a copy. So a primary that finds such a note as it starts, or whose restore fails to pay it, now pays it at once, and stays awake until it has.

**Cost.** A reset takes a commit for each 4,096 copies, if it has that many. While a limit keeps the marks out, each wake tries once.

**Still open.** The position still expires if a size limit, a quota or an outage keeps the marks out for a whole history window. A pin would keep discarded rows beyond the window, for as long as the database sleeps.

**Tests.** `a_reset_bars_any_number_of_copies`, `a_restore_that_is_cut_short_carries_any_number_of_marks` and `the_next_primary_writes_them_before_any_copy_comes`. `it_does_so_even_if_a_size_limit_keeps_them_out_for_the_whole_history_window` is expected to fail.
