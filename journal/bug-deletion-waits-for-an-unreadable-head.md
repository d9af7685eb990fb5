# A deletion waits while a take-over lacks its head (open)

A tester noticed it after a rebuild, and it repeats without one.

**It shows** when an awake database loses its compute while its head is missing or damaged. It stays `waking`, and reads give `DAMAGED`. A deletion gets `OUTCOME_UNKNOWN`, and the name stays taken until the head is back. Erasing it works.

**Cause.** A database in the trash keeps its name until it is suspended. A suspend records the page count, which a take-over learns from the page server, and that can't say without the head. So the compute gives up, and tries again.

**What was tried.** Nothing. The row's page count is stale, and the next wake would trust it. A fix would have the take-over read the count from the log's last record, or from the row's head if no record follows that.

**Test.** `catalog_recovery::unreadable_heads::a_database_whose_take_over_lacks_its_head_can_be_deleted` is expected to fail.
