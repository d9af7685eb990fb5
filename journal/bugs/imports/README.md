# Imports, exports and checks

- [A check called a sound branch damaged](bug-check-calls-a-sound-branch-damaged.md)
- [A check passed a database that could not be written](bug-check-passes-an-unreadable-database.md)
- [A check called a sound database damaged](bug-check-reports-false-damage.md)
- [A D1 dump with a NUL in a value could not be loaded](bug-d1-dump-with-a-nul-cannot-be-loaded.md)
- [A D1 dump with ON CONFLICT REPLACE was refused](bug-d1-dump-with-on-conflict-replace-is-refused.md)
- [A dump lost its AUTOINCREMENT counters](bug-dump-loses-its-autoincrement-counters.md)
- [A dump with an early NUL was called encrypted](bug-dump-with-a-nul-is-called-no-database.md)
- [An export replaced a file without `--force`](bug-export-overwrites-a-file-without-force.md)
- [Exports of a large schema filled a gateway](bug-exports-of-a-large-schema-fill-a-gateway.md)
- [An import called a broken NOT NULL damage](bug-import-calls-a-broken-not-null-damage.md)
- [An import could not read its standard input](bug-import-cannot-read-its-standard-input.md)
- [An import dropped rows after a NUL](bug-import-drops-rows-after-a-nul.md)
- [An import refused the file of a killed writer](bug-import-refuses-a-hot-journal.md)
- [An import took half of an open transaction](bug-import-takes-half-of-an-open-transaction.md)
- [An imported file's cache size made scans fail](bug-imported-cache-size-makes-scans-fail.md)
- [An imported schema filled the gateway](bug-imported-schema-fills-the-gateway.md)
- [A piped import left the newest commits behind](bug-piped-import-leaves-its-wal-behind.md)
- [A dump that an editor had saved as Windows-1252 was imported with spoiled text](bug-resaved-dump-is-imported-with-spoiled-text.md)
- [A script with `PRAGMA journal_mode = WAL` was refused](bug-script-in-wal-mode-is-refused.md)
- [A dump with one Latin-1 value was refused](bug-sqlite3-dump-with-latin1-is-refused.md)
- [A zeroed sector of a UTF-16 dump dropped rows](bug-zeroed-sector-of-a-utf16-dump-drops-rows.md)
