# changes() was zero after a wait for the lock

An independent test of the SQL engine found it. `INSERT INTO log VALUES (changes())` stored 0 if it had to wait for another writer.

**Cause.** A statement that gets the lock after others have committed fails inside SQLite and starts again. The failed try set the count to
0. Outside a transaction it also turned `defer_foreign_keys` off.

**Fix.** Both are put back before the next try. A statement that ends in a conflict still leaves a count of 0, as any failed write does in
SQLite.

**Cost.** Nothing that matters.

**Test.** `counters::a_wait_for_the_lock_keeps_the_count`, in the engine's tests.
