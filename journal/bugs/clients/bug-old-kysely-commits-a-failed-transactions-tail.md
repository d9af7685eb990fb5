# Under older Kysely, the tail of a failed transaction committed alone

An independent tester found it. With `Promise.all` of 40 inserts on Kysely 0.28.17, 33 were stored after the fifth had failed.

**Cause.** Kysely rolls back past its queue of statements. Once the rollback has returned, its dialect sends the rest through the client. The driver refused the next statement only just after that return. `@libsql/client` stored none in the same program.

**Fix.** `rollback()` returns one turn of the event loop later, by when the whole queue has been refused. The package also asks npm for Kysely 0.28.14 or later, which itself refuses a task's later statements. Kysely 0.28.8 doesn't.

**Not taken.** Asking for 0.28.19, which has no such queue left, would stop installs that better-auth allows.

**Cost.** One turn of the event loop for each `rollback()`.

**Test.** `old_kysely_commits_nothing_of_a_failed_transaction`. For Kysely 0.28.8, `known-issues/old_kysely_commits_the_tail_of_a_failed_transaction.py` is expected to fail.
