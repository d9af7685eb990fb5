# A reset barred only some copies

The journal had it first. A copy beyond the latest 4,096, or one whose first push landed during the reset, pushed its discarded writes again.

**Cause.** The marks travel in the new branch's row, which is bounded, and are read before the old branch stops.

**Fix.** Such a copy finds no mark, so the gateway [looks in the trash](bug-push-reaches-a-later-namesake.md). The old branch is there, with every mark, for its history window.

**Cost.** None beyond that fix's.

**Test.** `a_reset_bars_any_number_of_copies`. A restore has no trash to go by, so `a_restore_that_is_cut_short_carries_any_number_of_marks` is expected to fail.
