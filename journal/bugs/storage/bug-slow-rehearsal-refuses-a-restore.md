# A restore was refused if its rehearsal took over 25 s

An independent test of storage found it. It came in with [the rehearsal](bug-restore-to-damaged-history-stops-uploads.md).

**It showed** as 503 for a restore of 80 MB from a store that gave a steady 2 MB/s.

**Cause.** The compute waited for the rehearsal only as long as for a page.

**Fix.** The page server answers "ask again", and keeps the rehearsal running for the next call. The compute waits [while the rehearsal gets further](bug-stuck-restore-is-not-refused.md).

**Cost.** Such a restore takes as long as its reads.

**Test.** The scene `stalled_storage::a_restore_waits_for_a_rehearsal_that_a_slow_store_draws_out`. Two earlier forms of it passed without the fix, since their rehearsals read little, so it now checks that it waited.
That check failed once, at 19 s, since a quarter of the rows changed and chance decided which groups were rewritten. Now half do, and all are.
