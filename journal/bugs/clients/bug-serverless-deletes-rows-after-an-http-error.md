# An HTTP error took away PRAGMAs and temporary tables

An independent test of the real clients found it. After a 429 or a fail-over, `@tursodatabase/serverless` retried on a new stream, where a `REPLACE`
cascaded and a `DELETE` emptied the permanent table of a temporary one's name.

**Cause.** The client drops its baton at any status but 200, and the gateway spared it that only inside a transaction.

**Fix.** Any request with a valid baton and no `close` now fails under status 200, and gets its baton back. After an unknown outcome the baton no
longer leads to the connection, so temporary objects give `STREAM_EXPIRED`.

**Cost.** Such a refusal has its delay in the message, and no `Retry-After` header.

**Test.** `failed_requests::refusals::an_outage_leaves_each_stream_as_its_client_believes`.
