# A deletion waited while a take-over lacked its head

A tester noticed it after a rebuild, and it repeated without one.

**It showed** when an awake database lost its compute while its head was missing or damaged. A deletion got `OUTCOME_UNKNOWN`, and the name stayed taken until the head was back. Erasing it worked.

**Cause.** A database in the trash keeps its name until it is suspended, and [its take-over never ended](../log/bug-take-over-without-a-head-never-ends.md).

**Fix.** That take-over now ends, so the deletion goes as any other. No catalog command changed, and it costs nothing.

**Tests.** `catalog_recovery::headless_take_overs::it_can_be_deleted_*` use the name again, undelete the database, put its head back and read every commit.

Under load, those tests got the right rows where they expected `DAMAGED`. The page server had had time to write the head to its tier, which [rescued it](../0.3.0/bug-lost-head-is-not-rescued.md). They now empty the tiers, as do their neighbours that lose a head.
