# A batch that committed and waited again held up the next writer

It was left over from [the fix for the lock holder's batch](bug-lock-holders-batch-waits-behind-its-waiters.md), and an independent test of that fix showed it.
The lock's next holder waited for room until it was aborted as idle.

**Cause.** A request that arrived with the write lock kept its room among the lock holders, even once it had committed and was waiting for the lock again.

**Fix.** When it has to wait for the lock, it moves to the share of the other kept streams. Deciding that from its text would miss a transaction that SQLite
rolls back, and letting it wait unpaid would leave its memory unbounded.

**Cost.** If that share stays full for 2 s, the waiting statement is refused as `OVERLOADED`. What it had committed stands.

**Test.** `failed_requests::room::a_large_request_that_commits_and_waits_for_the_lock_again_leaves_room_for_its_next_holder`.
