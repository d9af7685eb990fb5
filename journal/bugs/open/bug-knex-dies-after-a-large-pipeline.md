# Knex failed for good after a large pipeline

An independent test of the real clients found it. Over HTTP, a `Promise.all` of 40 inserts of 1 MB failed with a protocol error, and so did every later query. Nothing was lost.

**Cause.** The driver packs queued statements into one pipeline. The gateway stopped reading it at 32 MiB, and so gave one result for all. The driver took that for a broken stream, and never opens another.

**Fix.** If a body that begins with a baton is refused for its size, or for lack of room, the gateway reads on and keeps it with its long texts emptied. That is enough to answer each request.

**Cost.** The refusal waits for the rest of the body, for 10 s at most. There is still just one result if it takes longer, or if what is kept passes 4 MiB or finds no room. An instance's first request has no baton, and is refused by its status. Knex then needs a new instance, as after a network error.

**Open.** After a network error the driver [sends nothing of a later query](../../decisions/clients/twin-programs.md#shorter-pairs), so no server can mend that. `clients::failures::defects::knex_reconnects_after_a_network_error` is expected to fail.

**Test.** `failed_requests::refusals::each_statement_of_a_pipeline_that_is_too_large_gets_its_error`. [A later fix](../0.3.0/bug-oversized-pipeline-gets-too-few-results.md) covers a body that is too large even without its long texts.
