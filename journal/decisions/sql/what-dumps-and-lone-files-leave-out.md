# What dumps and lone files leave out

## Rowids

A dump numbers the rows of a table without an `INTEGER PRIMARY KEY` afresh, and carries its full-text index as stored. A search then found other rows, and every check passed.

Giving the rows their old numbers back would mend contentless indexes too, by matching the index's rowids to the rows in order. But that trusts the dump's order, and an index that has every row, and a wrong guess
would again be silent. So an index that has a `content` table is rebuilt, if it fails SQLite's comparison with that table and has as many rows. Otherwise a rebuild could add rows that were left out on purpose, and the dump
is refused. So is one whose trigger passes a rowid, as `new.rowid`, `last_insert_rowid()` or a query of its table does, to a virtual table whose numbers are no longer the table's. Rowids that an application stored by itself leave no sign in a dump.
Give `soup` and `tart` the rowids 2 and 3 in one database, and 1 and 2 in another, and store the number 2 in a second table of each. The two dumps are the same bytes, and the join must find `soup` in one and `tart` in the other. That was run with `.dump` of sqlite3 3.45.1.
To refuse both would refuse every dump that has a table with a text key beside a column of integers. So this is a limit of dumps, which `sqlite3` has too.

## Counters

sqlite3 3.48 adds to `sqlite_sequence` without emptying it. Emptying it first would lose other tables' counters in `tidewell sql`, and a dump's counter can be below its rows. So each table keeps its highest.

## A WAL file

After a checkpoint, a live database's main file is the same bytes as a closed one's, so the call can't tell them apart. That was run with SQLite 3.40.1, and a row in the live one's WAL. So it [asks its sender](../../bugs/open/bug-import-call-leaves-a-wal-behind.md).
The command sees the side files, so it clears the header's mark of WAL mode.
