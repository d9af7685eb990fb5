# A dead wake stopped the catalog long after

Found by an independent tester.

**How it showed.** A compute died in a wake, and its database stayed idle. Much later two log machines were silent, and the catalog's members restarted. Every database waited, and `nodes go-on` was refused.

**Cause.** Two fixes met. Log nodes [kept the wake's empty segment](bug-log-nodes-forget-a-live-writers-handle.md) until the next wake. A restarted catalog [doubts such a segment](../../decisions/commits/settling-segments.md), since two silent machines may hold its commits.

**Fix.** A log node reports an empty segment of an ownerless row's next term, once it has been silent for 9 s. From version 8 the catalog then uses up that term, and the nodes forget the segment at their next poll.

**Why it is safe.** `EndWake` and the wake's `Switch` both need the same term and no owner, so only one applies. If the `Switch` wins, nothing changes. Otherwise the segment never had a commit and can never be listed, just as if a rival had woken the database and suspended it unwritten. The timer only chooses when to ask. Handles still end on the row's evidence, and the fence is as strict as before.

**Cost.** A live wake that takes over 9 s may have to start again. Unlisted empty segments are polled more often.

**Left.** The wait remains until the upgrade is finalized. A wake that died in the last seconds before the catalog stopped [waits alone](bug-one-wake-stops-the-catalog.md).

**Tests.** The scene `a_wake_that_died_long_ago_does_not_stop_a_restarted_catalog`, and log-state's `a_wake_counts_as_dead_only_after_a_long_silence_and_while_it_is_unrecorded`. The log's simulator sends `EndWake` too.
