# A pull never ended beside a busy writer

[The first design](../../decisions/clients/local-copies.md#a-pull-that-never-ends) recorded this, with three endings that each gave stale reads.

**Cause.** A pull ends only when a request finds nothing new, and its last request is the same as the next pull's first.

**Fix.** "Nothing new" stays true, and the primary makes it come true. Gateways report each answer. After four in a chain, commits wait just before they are queued, for three times as long as the last link took. That is not the write lock, which the puller's own transaction may hold. The lull ends when the pulls have, or by its timer. No answer depends on it.

Positions alone can't tell a slow replica from a quick one that polls at the same positions. Connections alone fail behind a proxy. So the chain goes by positions, and by the connection where those are in doubt. If a pull goes on after its lull, the next lasts its full time.

At first no lull began until nine times the last one's length had passed. A real client's transaction, which pulls three times, then took 7 s. So there is now some credit.

**Cost.** One more call to the primary for each request. Writers wait 3 s at most, and for a tenth of the time in the long run.

**Test.** The scenes `busy_pulls`. They replace three expected failures that awaited a commit between all requests, under which no fresh pull can end. The writers now run beside the pull, which gets ten requests.

**Still open.** A replica that needs 2.5 s for each answer finishes, but one that needs longer than the longest lull doesn't. `a_pull_ends_although_each_answer_outlasts_the_longest_lull` is an expected failure.

A trial build allowed lulls of 40 s. Python's replica, behind a proxy that delayed each answer by 6 s, then finished. But a write waited for 5.9 s, so any reader could have stalled the writers for 40 s, and a slower replica would still not finish. No server can do better: the last request has only the numbers that a new pull's first would have, so no commit may be acknowledged during the whole answer before it.
