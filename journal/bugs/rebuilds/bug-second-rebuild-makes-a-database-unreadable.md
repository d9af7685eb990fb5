# A second rebuild made a database unreadable

An independent test of the operator's tools found it.

**It showed** as a database that read after a rebuild without the log nodes, and was `DAMAGED` after a second with them.

**Cause.** The first gave no pin to a large commit that it hadn't seen, so its objects were swept. The second chained the record without looking for them.

**Fix.** A row that the rebuild can't vouch for gets pins of a new kind, `Doubt`, which last until another commit is uploaded. They keep its large commits, its
history and the objects that no head lists. A record whose objects are gone all the same ends the chain, and is reported.

**Cost.** Such a database's history doesn't expire until it is written or deleted. After a rebuild without several log machines, every row has one small pin. An
older release can't read those pins.

**Test.** `catalog_recovery::second_rebuilds::a_large_commit_that_one_rebuild_missed_is_kept_for_the_next`.
