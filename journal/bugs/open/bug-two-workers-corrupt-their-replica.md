# Two workers corrupted their replica

An independent tester delayed one of two workers that shared a file. The file kept parts of transactions, and `sync()` succeeded.

**Cause.** The other worker had passed a generation's end, and emptied the WAL. The late one's frames of the old generation then lay over newer pages. A generation had 64 commits.

**Fix and cost.** [Stops](../../decisions/clients/stops.md) make a generation up to 30 times as long, and sharing is safe within one.

**Test.** `two_workers_take_turns_at_one_file`.

**Still open.** An end is no safer, and `a_worker_that_is_a_generation_behind_spares_the_others_pages` is an expected failure. The late worker's request is that of a lone replica, which needs those frames. A generation with no end would grow the WAL without bound, and stop the older client at 16 MB.
