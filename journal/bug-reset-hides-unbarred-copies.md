# A reset can bar only some copies (open in part)

An independent tester found it. With over 4,096 copies and a size limit, a reset succeeded and left the earliest unbarred.

**Cause.** The gateway ignored the errors of the batches that write those marks.

**Fix.** The call now fails, and says so. That costs nothing.

**Still open.** The reset has taken effect by then, and those copies can push once the old branch is erased.

**Test.** `known-issues/reset_bars_only_some_copies.py` is expected to fail. None checks the message.
