# An outage of the catalog broke the admin's export

An independent tester found it. It ended after 15 s if the database had a team, though no budget was set.

**Cause.** The export asked for the database's allowance every second, and failed with that call.

**Fix.** It waits for the answer only if the last one had a budget. Otherwise it asks beside the transfer. An export under any token but the admin's still breaks off, since that token may have been revoked.

**Test.** `gateway::blocks::an_export_outlasts_the_catalog_but_not_a_block`.
