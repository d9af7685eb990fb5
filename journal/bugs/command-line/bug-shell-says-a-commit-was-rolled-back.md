# The shell called a commit rolled back

Found by an independent test of the command line and outside reports. After a COMMIT whose answer was lost, it said that the transaction was lost, and then that it had been rolled back.

**Cause.** Every unanswered statement in a transaction was treated alike.

**Fix.** An unanswered COMMIT or RELEASE, or one that gets `OUTCOME_UNKNOWN`, leaves the transaction in doubt. The shell says so then, at ROLLBACK and on leaving. A failed script also says what it had committed.

**Cost.** None.

**Test.** `an_unanswered_commit_is_never_called_rolled_back`, `a_failed_script_says_what_was_committed`.
