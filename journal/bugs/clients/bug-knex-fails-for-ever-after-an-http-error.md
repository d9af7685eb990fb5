# Knex failed for ever after one HTTP error

An independent test of the real clients found it. After one 429 or 500 outside a transaction, every query got "Stream is closed".

**Cause.** Its driver closes its only stream at any status but 200.

**Fix.** [The same as for the serverless client](bug-serverless-deletes-rows-after-an-http-error.md).

**Test.** `failed_requests::refusals::an_outage_leaves_each_stream_as_its_client_believes`, and the real clients in `clients::failures`.
