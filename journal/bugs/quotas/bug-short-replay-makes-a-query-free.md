# A short replay made a costly query free

An independent tester found it, before any release had it. A transaction worked out a value that a cache lacked, another client filled the cache, and the first then wrote. The usage had 87 ms for a query of 1,373.

**Cause.** A replay waived the first run, whose answer the client already had, and paid only for itself. A replay that ended in a conflict did the same.

**Fix.** A replayed statement pays for its longest run. The same transaction is then billed 1,348 ms, for a query of 1,203.

**Test.** `meter::a_short_replay_leaves_a_long_first_run_billed`.
