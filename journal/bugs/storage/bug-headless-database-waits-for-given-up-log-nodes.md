# A database without its head waited for log disks that were given up

An independent test of the operator's tools found it, in a drill on a copy of a live bucket. 73f3dc6 has it too.

**It showed** after `--take-over-store`, for a database that had been awake and whose head was missing. Every request got 503, it couldn't be deleted, and the new log nodes never became healthy.

**Cause.** The rebuild stopped looking at a database as soon as it found no head, and so left its row with an open segment on the lost disks.

**Fix.** If such a row's segments need disks that are given up, they are followed from the missing head's position as far as the other disks go. It gives `DAMAGED` until that head is put back. If the disks are only silent, the report now says that it waits for them.

**Cost.** None.

**Test.** `catalog_recovery::heads::a_database_without_its_head_waits_for_no_log_disk_that_is_given_up`.
