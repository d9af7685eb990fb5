# An overload failed a replica's committed write

A reading of the client's source found it. Through a proxy that refused one pull with 429, `@libsql/client` reported an insert as failed, and the server had its row. With 503 the insert succeeded.

**Cause.** The client pulls after each write, and reports the pull's error. `pull_with_retry` asks again only after a status above 500. A gateway gave 429 when a team had too many connections or pulls, or the catalog was overloaded.

**Fix.** A request for frames gets 503 for an overload. Its code is still `OVERLOADED`.

**Cost.** A refused replica asks up to six more times, over 6 s.

**Test.** `an_overload_refuses_a_replicas_pull_with_a_status_that_its_client_retries`, which failed before.

**Still open.** A pull that is cut, outlasts those tries or gets `START_AFRESH` [still fails its write](../0.3.0/bug-clients-that-no-answer-can-help.md).
