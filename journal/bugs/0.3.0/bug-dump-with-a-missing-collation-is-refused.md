# A dump with a missing collation was refused

It was a lead from reading the code. A file with `COLLATE localized` imported, and Tidewell's own dump of it didn't.

**Cause.** SQLite looks a collation up at `CREATE TABLE`, but not when it loads a schema.

**Fix.** The loader has a stand-in. If that is ever asked to compare, as for an index, the dump is refused and told to import the file, since nothing here knows the true order.

**Test.** `dumps::own::a_missing_collation_stops_a_dump_only_if_something_is_sorted_by_it`.
