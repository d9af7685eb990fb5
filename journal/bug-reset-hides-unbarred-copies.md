# A reset hid that it had barred only some copies

An independent tester found it. With over 4,096 copies and a size limit, a reset succeeded and left the earliest unbarred.

**Cause.** The gateway didn't look at the errors of the batch that writes those marks.

**Fix.** It does, and the call fails. That costs nothing.

**Test.** CI has none. The tester's script was run before and after.
