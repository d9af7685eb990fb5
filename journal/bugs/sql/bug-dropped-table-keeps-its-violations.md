# A dropped table kept its violations

An independent test of the SQL engine found it. A transaction broke a deferred key, dropped the table whose rows broke it, and could not
commit.

**Cause.** Such a drop runs with foreign keys off, so SQLite never takes those rows off its count.

**Fix.** If the count isn't zero after such a drop, the commit checks every key itself, and clears the count if all hold.

**Cost.** That commit reads every table that has a foreign key, and an old orphan in any of them stops it, as before.

**Test.** `rebuilds::a_dropped_tables_violations_go_with_it`, in the engine's tests.
