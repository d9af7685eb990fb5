# A lost reader failed another's old connection

An independent test of [the refusals that need no URL](../clients/bug-serverless-commits-half-after-a-network-error.md) found it, behind nginx. One process's transaction timed
out, and another's connection, which had been committing for 8 s, got `TRANSACTION_ABORTED`.

**Cause.** A new stream of `@tursodatabase/serverless` stayed under suspicion for as long as any transaction of that client was open.

**Fix.** A commit ends the suspicion. If the stream was a lost transaction's rest, no later refusal could keep that whole.

**Cost.** Such a rest's later writes commit too, once its first has. A connection that has only read stays under suspicion, which the manual now says.

**Test.** `failed_requests::orphans::a_stream_that_has_committed_is_not_refused_for_anothers_loss`.
