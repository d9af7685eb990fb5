# Going on beside an old log disk loses a commit

The journal had it first.

**How it showed.** A commit lay on two log nodes. After a power cut one was silent, and the other had a copy of its disk that no stamp gave away. `nodes go-on` then served the database without the commit, and with no report.

**Cause.** Nothing that answered had a trace of the commit.

**Fix.** [A witness](../../decisions/commits/third-witness.md) now has its receipt. A take-over asks all running computes and page servers before it does without a member. If a receipt is past the end that it found, it waits for that member, its retirement or an upload, and `nodes go-on` fails.
The same holds if the record is damaged. This only adds a wait, and only where a commit is known to be missing.

It asks them all because the row no longer names the last owner. It doesn't wait for a silent one, whose disk may be lost for good. If only that one has the receipt, the commit is still lost, and reported when it returns.

**Cost.** One call to each compute and page server for up to 4,096 such take-overs, and a second if one is silent.

**Test.** `going_on_beside_an_old_disk_that_no_stamp_gives_away_loses_nothing`, which was expected to fail.
