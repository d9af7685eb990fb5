# An integrity check ended its transaction unseen

An independent test of the SQL engine found it. Near the database's memory limit, `BEGIN`, a debit, `PRAGMA quick_check` and a credit all
succeeded, and the credit was stored without its debit.

**Cause.** Before a check, the engine queries each FTS5 table, and it ignored that query's errors. When memory ran out there, SQLite rolled
the whole transaction back, which freed enough for the check to say `ok`.

**Fix.** All of the engine's own SQL runs through `Connection::aside`, which fails if the transaction is gone afterwards. So do the
preparing of users' statements and the listing of their programs. A statement that succeeds but has lost its transaction fails too, and the
stream is then aborted. `run_own` also used to skip a row that it had no memory to read, and now fails.

**Cost.** Nothing that matters.

**Test.** `reuse::an_integrity_check_short_of_memory_never_ends_a_transaction_unseen`, in the engine's tests.
