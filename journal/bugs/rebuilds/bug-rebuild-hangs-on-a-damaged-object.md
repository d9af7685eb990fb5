# A rebuild hung on one damaged object

An independent test of the operator's tools found it.

**It showed** as a cluster that answered nothing, because one object of one database's history had a flipped bit.

**Cause.** The rebuild retried every error as if it were the store's, and only the search for heads turned damage into a finding.

**Fix.** The reads of a head's last record and of its older snapshots go on without what is damaged. A loss no longer makes the rebuild wait for computes to be
restarted, and the log names the database that it waits for.

**Cost.** None.

**Test.** `catalog_recovery::heads::damage_to_one_databases_history_holds_up_no_rebuild`.
