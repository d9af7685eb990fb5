# An erased database still filled the quota

Found by an independent test of teams and limits. An import right after an erasure got `QUOTA_EXCEEDED`, with no databases charged
6 MB.

**Cause.** A live row's stored bytes counted until its objects had been deleted.

**Fix.** The gateway follows an erasure with a new command, `Discount`. Changing `Delete` itself would have changed the verdicts
of commands that are replayed from a log.

**Cost.** One more command for an erasure.

**Test.** `isolation::quotas::an_erased_database_frees_its_room_at_once`.
