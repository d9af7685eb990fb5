# A script with `PRAGMA journal_mode = WAL` was refused

An independent tester found it. `db import` loaded it whole, and then advised importing it with `db import`.

**Cause.** The staged file's header said WAL, though the file was closed.

**Fix.** Every staged file is sent without that mark.

**Test.** `dumps::a_script_that_asks_for_wal_mode_is_imported`.
