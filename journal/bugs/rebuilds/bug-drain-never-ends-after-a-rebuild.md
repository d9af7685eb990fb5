# After a rebuild, a page server's drain never ends

An independent test of the operator's tools found it, with a random model of the operator's calls.

**It showed** after several rebuilds on old copies of the bucket, with the page servers running on. A drained one stayed at `databases: 1` for minutes. Nothing is lost, and a restart of that server ends it.

**Cause.** A page server hears of a row only when the leader changes it or finds that it names the server, and rereads a quiet one only after a failure.
A rebuild ends every replica. If nothing else needs the page server, `revive` thereby takes it out of the row, before there is a leader. So nobody tells the server, and it keeps the database.

That takes one rebuild, and no old copy. The model read from replicas only in its runs with old copies, which fits. But its own failure comes and goes, and was not traced to one database, so there may be other ways.

**Tried.** There was no time for a fix. A page server could reread the rows of all its databases when it hears of a new era, which would also cover any other row that a rebuild takes from it.

**Tests.** `catalog_recovery::page_servers::one_that_served_only_a_replica_can_be_drained` is expected to fail. `a_restart_ends_the_drain_of_one_that_served_only_a_replica` shows the way out.

**Since.** What was open above is closed by [a rebuild that fails closed](../../decisions/catalog/rebuild-fails-closed.md), and no test of it is expected to fail any more.
