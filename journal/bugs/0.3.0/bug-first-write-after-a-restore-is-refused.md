# The first write after a restore past a lost pack got DAMAGED

Found by an independent tester. A write 40 ms later succeeded.

**Cause.** The page server judged by the recorded head, which didn't have the restore yet. It might not even have read the restore from the log.

**Fix.** Before it refuses a commit, the compute has the page server catch up, and asks again. A server that holds a restore or a whole `VACUUM` makes that checkpoint at once, and has the commit wait for it.

**Cost.** A refusal takes two more calls.

**Tests.** `the_first_write_after_a_restore_past_a_lost_pack_commits`.
