# Dropping a table in the middle of a rebuild

To change a table, a migration tool copies it, drops it and renames the copy. With foreign keys on, SQLite's `DROP TABLE` first deletes every row, and
`ON DELETE CASCADE` then empties the tables that refer to it. Alembic counts on SQLite's default of off. `drizzle-kit push` turns them off, but on another stream.

libSQL is built with `SQLITE_DEFAULT_FOREIGN_KEYS=1`, so its applications count on foreign keys being on, and those two tools lose rows there.

| option | what it costs |
| --- | --- |
| do as libSQL does | the child rows are lost, with no error |
| foreign keys off by default | every application that moves here loses its constraints, with no error |
| `DROP TABLE` never fires an action | a drop that is meant leaves orphans, unlike SQLite |
| refuse a drop that would delete rows, as PostgreSQL does | SQL that SQLite runs fails, and neither tool can migrate such a table |
| take any table of like shape for the copy | a rebuild is there to change the shape, and an archive table has the same one |
| know the copy by the name that the tool gives it | a rule about two names |

The last was chosen (551c82d), and the others were not built. It alone leaves every other statement as SQLite runs it. It errs only when a failed migration has left its
copy behind and the table is then dropped for good, which leaves orphans and deletes nothing.
