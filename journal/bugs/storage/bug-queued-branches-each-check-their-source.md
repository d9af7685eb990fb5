# Branches of a busy database waited for one check each

An independent tester made eight branches, 0.3 s apart, of 300 MB that a writer updated at random. The last took 22 and 25 s in two runs, against 1.5 s on 0.4.0.

**Cause.** Each call chose its head before it waited for its turn. So each check covered only one branch, and read all 300 MB again.

**Fix.** A check takes the newest head once it has its turn, so it covers all who have queued. The slowest branch then took 6 and 9 s.

**Cost.** None in requests. The new branches' own checks now run at once, and [slow a suspend just then](../../measurements/checked-commits-tested.md#open).

**Test.** `branches_that_queue_behind_a_check_share_the_next`, which counted nine checks for nine branches before the fix.
