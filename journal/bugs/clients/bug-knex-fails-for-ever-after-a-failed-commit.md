# Knex failed for ever after a failed COMMIT

An independent test of the real clients found it. After a conflict, a suspend or a crash at `COMMIT`, every later query got `TRANSACTION_ABORTED`.

**Cause.** The stream waited for a `ROLLBACK` that Knex never sends.

**Fix.** The stream is now *ended*: in autocommit, though one `ROLLBACK` still succeeds. The gateway reads a failed request's SQL, so that it follows
the same rule when it answers for a compute.

**Cost.** The gateway depends on the engine, for its lexer.

**Test.** `failed_requests::endings::a_failed_commit_ends_the_transaction_of_a_client_that_cannot_ask` and
`failed_requests::refusals::an_outage_leaves_each_stream_as_its_client_believes`, and the real clients in `clients::failures`.
