# Python's `retry_transaction` let conflicts through

An independent tester found it. It did so under Django after any query, and elsewhere after a first PRAGMA or a script with `CASE ... END`.

**Cause.** The rollback that let a `BEGIN` start afresh also dropped the try's record. And any statement that left no transaction open, or any `END` in a script, counted as a commit.

**Fix.** That rollback is gone. A try counts as committed only if a transaction ended, or a statement of its script starts with `COMMIT`, `END` or `RELEASE`.

**Test.** `test_retries.py`, whose Django connection has now run a query first, and `test_a_pragma_or_a_scripts_end_is_no_commit`.
