# Refused large commits filled the store

An independent tester found it. Six tries under `block_writes` left 362 MB on a quota of 100, in no figure.

**Cause.** The block was checked after the upload, and an upload is swept only once its position is taken or the database suspends.

**Fix.** The token and the blocks are checked before the upload too. A compute deletes an upload whose record it never queued. Nothing can refer to that upload, since only the record names it. The pin stays, so the sweep takes what the deletion misses.

**Test.** `gateway::blocks::a_large_commit_that_is_refused_leaves_nothing_in_the_store`.
