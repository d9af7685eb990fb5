# A reader was aborted because writers waited for each other

An independent test of the real clients found it. A read transaction lost its cursor after a pause of 10 s.

**Cause.** Any open transaction counted as the lock's holder.

**Fix.** Only the holder does.

**Test.** `failed_requests::cursors::a_reader_may_pause_while_writers_wait_for_each_other`.
