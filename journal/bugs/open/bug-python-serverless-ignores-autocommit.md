# `turso-serverless` loses its writes under `autocommit` (open)

An independent tester found it. With `autocommit = True`, each write succeeded and was rolled back at the close.

**Cause.** The driver stores that attribute, and still adds its `BEGIN`.

**Why no server can mend it.** [A correct program sends the same bytes](../../decisions/clients/twin-programs.md#shorter-pairs), and closes in order to discard its writes.

**Test.** `clients::failures::defects::turso_serverless_commits_each_write_under_autocommit` is expected to fail.
