# After a doubtful rebuild, another committed an aborted transaction

[The journal](../rebuilds/bug-rebuild-commits-an-aborted-transaction.md) had it first.

**It showed** when a take-over had left a record out, a rebuild lacked two log disks, and a second rebuild followed with no write between.

**Cause.** The second rebuild looks for commits that the first may have missed. The first had raised the row's term, and so erased which terms were known to be over.

**Fix.** A rebuild that doubts a database records its row's position, and the first term that may still commit, in a pin. No segment of an earlier term has a commit past that position, since the row had closed them all. So a later rebuild drops those records, and still finds all others. The pin of the first doubt stays through later ones.

**Cost.** One more pin on each such database, until it is written. No format changes.

**Test.** The scene `rebuilds::it_stays_out_though_the_first_rebuild_lacks_two_log_disks`.
