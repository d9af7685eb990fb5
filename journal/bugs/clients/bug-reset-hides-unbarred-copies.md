# A reset can bar only some copies (open in part)

An independent tester found it. With over 4,096 copies and a size limit, a reset succeeded and left the earliest unbarred.

**Cause.** The gateway ignored the errors of the batches that write those marks, which come after the reset has taken effect.

**Fix.** With more copies than the row can hold, a reset is refused beforehand unless the size limit and the team's quota have room for their marks. If a batch fails all the same, the call fails, and says so.

Letting the marks pass the limit was ruled out on paper: SQL can write marks, so it would be a way round any quota.

**Cost.** Such a reset reads its parent's size and its team. It asks for about 200 bytes a copy, which is more than they need.

**Still open.** A fault can still stop those batches, and those copies can then push once the old branch is erased. A full cure needs the catalog to keep the old branch past its time in the trash, or to hold every mark.

**Tests.** `a_reset_bars_any_number_of_copies`, whose size limit failed it before. `known-issues/reset_bars_only_some_copies.py` resets while every compute is down, and is expected to fail.
