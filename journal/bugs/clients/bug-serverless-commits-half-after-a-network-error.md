# The serverless client committed half after a network error

An independent test of the real clients found it. After a time-out or a gateway's death, the next statement of a `Promise.all` committed alone.

**Cause.** The client drops its baton, and its next request looks like a new client's.

**Fix.** It keeps its `base_url`, so inside a transaction it gets one with a mark, and writes with the mark and no baton are refused. At first that
lasted until `ROLLBACK`, but a client whose `ROLLBACK` was lost too never wrote again, so it lapses after 5 to 60 s. The first version also took a
live transaction for a lost one, which the real clients' tests caught.

The URL must be absolute, and a wrong one [sends tokens elsewhere](bug-serverless-is-sent-to-a-wrong-url.md). So `Host` is used only for a direct
client, and a proxy needs `--public-url`.

**Without that URL.** The compute notes when such a client's transaction ends without it: by a hang-up, a gateway's death or idleness. For 5 s it then refuses
the commits of new streams of that client's kind, unless they begin a transaction. It judges at the commit, so a write that has waited for the lost
transaction's lock is caught, even if no server saw the lost request.

**What is left, without that URL.** A transaction that holds no write lock, whose request is lost before any gateway sees it, and statements that come over 5 s
after the loss. [Recorded side by side](../../decisions/clients/twin-programs.md#serverless-with-no-lock-and-no-url), the first sends the same bytes as a correct program that writes on a new connection while its transaction reads.
Holding that write until the transaction ends would deadlock that program. The client keeps nothing else through an error: no cookie, and no redirect.

**Cost.** One more check of the baton in the gateway, for version 3 in JSON. Without the URL, innocent new connections' writes fail in those 5 s too.

**Test.** `failed_requests::lost::a_client_that_forgets_its_baton_is_known_by_its_base_url`, `failed_requests::orphans`, and the real clients in
`clients::failures`. In its `proxies`, `serverless_commits_nothing_after_a_lost_statement` passes, and its twin for a transaction that holds no lock is expected to fail.
