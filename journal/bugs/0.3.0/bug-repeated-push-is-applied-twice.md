# A repeated push was applied twice

An independent tester had a proxy give up on a push that waited for the lock. The retry stored its rows again.

**Cause.** Only the client compared marks, in a request of its own.

**Fix.** The primary compares them under the write lock. See [the design](../../decisions/clients/pushes.md).

**Cost.** A push that crosses a move fails once.

**Test.** `nothing_at_or_below_a_mark_runs_again` and `a_retry_that_waits_for_the_lock_is_not_excused_by_a_later_read`.
