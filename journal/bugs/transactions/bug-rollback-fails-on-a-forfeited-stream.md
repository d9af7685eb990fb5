# `ROLLBACK` failed on a forfeited stream

An independent test of [the fix for a cancelled `BEGIN`](../clients/bug-serverless-fails-for-ever-after-a-cancelled-begin.md) found it. The error said "send
ROLLBACK", and that got "no transaction is active".

**Cause.** A forfeited stream became an ordinary one with its next request. That fix had also dropped the check of this `ROLLBACK` from its test.

**Fix.** It becomes *ended*, where statements run and a `ROLLBACK` succeeds. Doing so after every `OR ROLLBACK` failed the comparison with plain
SQLite, so there it applies only once a write has been refused with that advice.

**Cost.** One more state in batons.

**Test.** `gateway::activity::nothing_that_was_sent_with_a_cancelled_begin_commits` and
`failed_requests::endings::nothing_commits_alone_after_sqlite_has_rolled_back`.
