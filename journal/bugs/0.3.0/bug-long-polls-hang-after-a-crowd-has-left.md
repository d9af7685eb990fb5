# Long polls hung after a crowd had left

Found by an independent tester. 2,000 copies waited for a commit of 8 MB, and hung up. The next poll got no answer for over a minute.

**Cause.** Each poll booked 40 ms of the future, and one that was dropped gave none back. The database's watch didn't look again
until the last booking, and a new poll waited for a look with no limit.

**Fix.** Polls and the watch wait in one line, and a poll books its time only as it leaves the front. A poll that has had no look
20 s after its own wait gets 503.

**Cost.** None. Live polls are paced as before.

**Test.** The gateway's `polls_that_hang_up_give_their_turns_back`.
