# A change of schema traded one orphan for another

An independent test of the SQL engine found it. On a table with an old orphan, a rebuild or an `ALTER COLUMN` could take a row's parent
away, if it also mended or deleted the orphan.

**Cause.** The checks compared the number of orphans before and after.

**Fix.** They remember which the old orphans are, and refuse any other. A rebuild knows an orphan by the key that it lacks, since the child
may be rebuilt too. `ALTER COLUMN` knows it by its row, since the key may be converted.

**Cost.** 48 bytes of the database's memory for each old orphan. A transaction that rebuilds a parent and also changes an old orphan's key,
or its type, to another that has no parent is now refused.

**Test.** `rebuilds::a_rebuild_cannot_trade_an_old_orphan_for_a_new_one` and
`alter_column::an_old_orphan_neither_excuses_a_new_one_nor_stops_a_change`, in the engine's tests.
