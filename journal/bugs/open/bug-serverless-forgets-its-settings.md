# The serverless drivers forgot their PRAGMAs and temporary tables (open in part)

The manual listed it as a defect of the client. After one network error, a connection wrote under `query_only`, and a `DELETE` meant for a temporary table reached the permanent one of that name.

**Cause.** The drivers drop their baton, and the next statement looked like a new connection's.

**Fix.** They keep their `base_url`, so that now holds a spare baton with the stream's PRAGMAs, and whether it has temporary objects. The gateway gives it to a request that has none.
An older gateway can't read such a URL, so this begins with the cluster's version 8.

**Cost.** The URL is about 100 bytes longer. A connection that has lost temporary objects fails until it is replaced, as after a suspend.

**Open.** A gateway that knows no URL of its own can't do this, and neither can one for version 1.1 of the JavaScript driver. Its next request is then [that of a new connection](../../decisions/clients/twin-programs.md#shorter-pairs).

**Tests.** `failed_requests::serverless_losses::settings_outlive_a_lost_baton_and_temporary_tables_are_missed`, and `clients::failures::habits::the_serverless_drivers_keep_their_settings_through_a_network_error`.
