# Lone settings ended with their stream (open in part)

The manual listed it. Many clients close their stream behind each statement, so `PRAGMA full_column_names = ON` succeeded, and later queries answered as before.

**Cause.** Only four settings [were refused](../../decisions/sql/requests-for-protection.md#a-setting-that-ends-with-its-stream) on a stream that closes.

**Fix.** So are the five others that change what a statement stores or answers. Of the rest, `defer_foreign_keys` ends with each commit in SQLite too, and `read_uncommitted` needs a shared cache.
`analysis_limit` and `automatic_index` tune the planner. `cell_size_check` and `trusted_schema` guard the process that runs the SQL, which isn't the sender's. Programs often send those as they start, so they still succeed.

**Cost.** A program that sends one of the five alone gets an error.

**Open.** A setting that is alone in `transaction()` of `@libsql/client` ends at the commit. [A correct program sends the same](../../decisions/clients/twin-programs.md#shorter-pairs). So it is with any setting or temporary object whose stream closes in a later request.

**Tests.** The engine's `endings::a_setting_that_changes_answers_is_refused_if_its_stream_closes_behind_it`. `gateway::protection::a_setting_that_is_alone_in_a_transaction_is_refused_on_a_socket` and the engine's `protection::a_setting_holds_or_is_refused_though_its_stream_closes_in_a_later_request` are expected to fail, and so is its twin for a temporary table.
