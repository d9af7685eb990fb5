# An awake writer waited for the store after its neighbours woke

Found by an independent test of wakes and commits.

**How it showed.** With small caches, 19% of forty small databases' commits took a trip to the store while larger databases woke. All their rows had been read before.

**Cause.** Neither the compute's cache nor the tier gave an awake database anything. The tier also lacked the pieces that its first reads hadn't needed.

**Fix.** Both keep a share for each awake database, and a small writer is copied whole. See [the decision](../../decisions/wakes/awake-databases-keep-their-pages.md).

**Cost.** Awake databases may hold half of the tier's unprotected room, and half of a compute's cache, with pages that they never read again.

**Test.** The scene `homes::neighbours::a_small_writer_needs_no_store_after_a_neighbour_has_read_through_every_cache`, and `awake_databases_keep_a_floor_beside_one_that_reads_on`.
