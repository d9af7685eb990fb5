# A connection failed for ever after a failed ROLLBACK

An independent test of the real clients found it. When the compute died under a `ROLLBACK`, Knex and the serverless client got `TRANSACTION_ABORTED`
from then on.

**Cause.** The gateway failed the `ROLLBACK`, and handed back a baton that waited for another.

**Fix.** A transaction that has been given up can never commit, so the gateway now answers that the `ROLLBACK` succeeded. It doesn't for a token that
has no right to the stream, or for a step whose condition depends on others.

**Test.** `failed_requests::refusals::an_outage_leaves_each_stream_as_its_client_believes`, and the real clients in `clients::failures`.
