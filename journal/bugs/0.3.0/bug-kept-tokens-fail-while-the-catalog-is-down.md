# Kept tokens were called revoked while the catalog was down

An independent tester found it. A database woke while a rebuild's hold suspended tokens, and the operator then kept them. They worked, but got 401 as soon as the catalog was down.

**Cause.** A primary read its team again only once a minute, and nobody tells it of an acceptance. With no lease to go by, it took the suspension that it had last read for a revocation. A gateway's last reading had the same flaw.

**Fix.** Only a lease can speak for a suspension. Without one, a token that is merely suspended waits for the catalog. A primary that knows of a suspension reads its team twice in each lease, and an acceptance returns after two leases.

**Cost.** During a hold, each compute reads each awake team about once a lease. A suspended token gets 503, and not 401, while the catalog is down.

**Test.** `catalog_recovery::holds::kept_tokens_outlast_the_catalog_on_a_database_that_woke_while_they_were_suspended`.
