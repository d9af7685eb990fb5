# Slow wakes of large databases passed a page server's budget

The measurements of [joins](../../decisions/wakes/joins.md) found it: in a storm of 50 GiB databases on too few cores, a page server reached 3.9 GB.

**Cause.** A snapshot stays in memory while a read holds it. The timer that once limited those has gone, and the room that a page server reports follows only its link to the store, so more wakes were let in while the first still held theirs.

**Fix.** A page server reports no room while held snapshots have taken its cache an eighth past its size. The storm itself was not run again.

**Cost.** In such a storm gateways hold back or refuse wakes sooner.

**Test.** `there_is_no_room_for_wakes_while_reads_hold_more_snapshots_than_the_cache_may`.
