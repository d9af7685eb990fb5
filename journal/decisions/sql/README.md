# SQL, imports and vectors

- [The functions that Turso preloads](added-functions.md)
- [What ALTER COLUMN has to read and write](alter-column.md)
- [A stream's `data_version`](data-version.md)
- [The digits of a real's text](digits-of-reals.md)
- [A patched SQLite](patched-sqlite.md)
- [Requests for protection](requests-for-protection.md)
- [An allow-list for SQL, and fuzzing the engine](sql-sandbox.md)
- [Dropping a table in the middle of a rebuild](table-rebuilds.md)
- [Vector clusters, and the slowest cold searches](vector-clusters.md)
- [A vector index that grows from empty](vector-scan.md)
- [Vector search](vector-search.md)
- [Verifying an uploaded file without SQLite](verifying-imports.md)
- [What dumps and lone files leave out](what-dumps-and-lone-files-leave-out.md)
