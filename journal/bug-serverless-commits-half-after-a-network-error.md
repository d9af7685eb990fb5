# The serverless client committed half after a network error

An independent test of the real clients found it. After a time-out or a gateway's death, the next statement of a `Promise.all` committed alone.

**Cause.** The client drops its baton, and its next request looks like a new client's.

**Fix.** It keeps its `base_url`, so inside a transaction it gets one with a mark, and writes with the mark and no baton are refused. At first that
lasted until `ROLLBACK`, but a client whose `ROLLBACK` was lost too never wrote again, so it lapses after 5 to 60 s. The first version also took a
live transaction for a lost one, which the real clients' tests caught.

The URL must be absolute, and a wrong one [sends tokens elsewhere](bug-serverless-is-sent-to-a-wrong-url.md). So `Host` is used only for a direct
client, and a proxy needs `--public-url`. **Without that the bug stays there.** Refusing every new stream's write under the same token for a while was
considered, but it fails innocent clients and misses requests that were never seen.

**Cost.** One more check of the baton in the gateway, for version 3 in JSON.

**Test.** `failed_requests::lost::a_client_that_forgets_its_baton_is_known_by_its_base_url`, and the real clients in `clients::failures`.
Behind a proxy, `clients::failures::proxies::serverless_commits_nothing_after_a_lost_statement` is expected to fail, and its twin with `--public-url`
passes.
