# Celery lost tasks, and Optuna's workers died, because a query began a transaction

An independent tester found it. On the manual's URL, Celery 5.6 reported 120 tasks as sent and stored 106. A file stored all.

**Cause.** The dialect connected with `autocommit=False`, so a session's first query fixed a snapshot, and its first write could conflict. Published programs don't expect that, and Kombu hides the error.

**Fix.** The dialect begins where `sqlite3` does, and before a savepoint. The rule that let a `BEGIN` replace a transaction of queries is gone. [The decision](../../decisions/clients/who-owns-a-transaction.md) has the reasons.

**Cost.** A session that reads and then writes can lose an update, as on a file, unless it connects with `autocommit=False`.

**Test.** `test_a_session_has_a_snapshot_only_by_choice` and `test_twins.py`.
