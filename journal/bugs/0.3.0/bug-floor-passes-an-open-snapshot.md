# The history's floor passes an open snapshot

Found by an independent tester.

**How it showed.** With a window of one minute, a long read transaction failed with "the snapshot has expired" after its database had moved to another page server. It did so too if it read only cached pages for a while.

**Cause.** A page server guessed the open snapshots from its own reads of the last two minutes.

**Fix.** Before it makes a head, it asks the row's computes for their oldest snapshots. No new one starts lower, so a late answer is safe. Without an answer the floor stays. Recent reads still count, for other readers and before version 8.

**Cost.** One call to each of an awake database's computes for each upload, which waits up to 0.25 s for a silent one.

**Test.** `history_lasts_as_long_as_a_snapshot_that_reads_only_cached_pages`.
