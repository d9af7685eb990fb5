# A batch with a stored COMMIT conflicted

An independent test of the SQL engine found it. Under `concurrent_transactions`, a `BEGIN IMMEDIATE` batch conflicted if its own request
stored the text of its `COMMIT`.

**Cause.** The search for a `COMMIT` knew only the texts that earlier requests had stored, so the batch was made concurrent.

**Fix.** `Work::last` follows `store_sql` through the request, for everything that looks for a kind of statement.

**Cost.** Nothing that matters.

**Test.** `snapshots::a_batch_that_reads_before_it_writes_never_conflicts`, in the engine's tests.
