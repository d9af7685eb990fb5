# Followers that timed out filled a gateway

An independent tester found it. Sixteen followers of a database with 3,000 tables, each with a time-out of 3 s, took a gateway past 5 GB and never got an answer.

**Cause.** A call that was hung up gave its turn back, while the thread that loaded its schema went on. Its result was thrown away, and no two calls shared a load.

**Fix.** A load is a job ([one budget, and one way to work](../../decisions/teams/a-gateways-budget-and-jobs.md)), so its thread keeps a turn and stops when the caller has gone. Tables are loaded 32 at a time, and the thread itself caches each lot. That also ends the square that `pragma_table_list` took. A default's value is worked out once for each lot.

**Tests.** `gateway_work::followers_that_hang_up_leave_no_loads_of_their_schema_behind`, and `job::a_thread_keeps_its_jobs_turn_and_learns_that_the_caller_has_gone`.
