# The manual's Django backend went on in a transaction whose state it didn't know

An independent tester found two cases. After a `BEGIN` had timed out in the driver and then run, later saves succeeded and were never stored. With autocommit off, writes after a failed `commit()` committed one by one.

**Cause.** `libsql-client` guesses whether a transaction is open from the statements that succeed. One that times out may still run, and a `COMMIT` that fails ends the transaction. [The earlier fix](bug-django-loses-saves-after-a-failed-commit.md) relied on Django to roll back, which it does only in `atomic()`, and only after its own kinds of error.

**Fix.** One method sends every `BEGIN`, `COMMIT`, `ROLLBACK` and savepoint, including the driver's own `BEGIN` before a write. If one fails in any way, nothing runs until the server has answered a `ROLLBACK`. In autocommit the backend sends that itself. Otherwise statements and commits fail until the block ends, or the program rolls back.

A failed `SAVEPOINT` or `ROLLBACK TO` is reported by the next statement or commit. Raised at once, the first can leave Django inside a block for good, and the second makes the outer block roll back with no error.

Discarding the connection was the first idea. But Django reconnects in autocommit, so the rest of a transaction would still commit alone. A broken deferred key would also have cost a program its cursors and temporary tables.

**Cost.** The file to copy is longer, and uses two private names of the driver. A program can't mend a transaction whose commit has failed. The backend doesn't watch a `BEGIN` or `COMMIT` that a program sends as raw SQL.

**Test.** The programs `times_out` and `goes_on_after_a_failed_commit` in `clients::failures::django::the_manuals_backend_makes_it_work_as_on_a_file`.
