# Python's transaction is aborted behind HAProxy (open by default)

An independent test of [the fix for its lost `ROLLBACK`](bug-python-retry-joins-a-transaction-that-a-proxy-cut.md) found it. A transaction that pauses
for seconds is aborted when HAProxy closes its idle connection.

**Cause.** HAProxy changes no header by default, so its connection is taken for the client's own.

**Fix, in part.** `--public-url` turns that rule off, and so does `option forwardfor`. Such a proxy can't be told from none. The rule stays, since
this abort loses nothing, and the bug that it prevents commits half a transaction.

**Test.** In `clients::failures::proxies`, `pythons_transaction_outlives_a_proxys_idle_connection` is expected to fail, and its twin with `--public-url`
passes.
