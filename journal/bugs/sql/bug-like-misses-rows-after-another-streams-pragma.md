# LIKE missed rows after another stream's PRAGMA

An independent test of the SQL engine found it. After one stream set `case_sensitive_like` in a transaction that had written to an R-Tree,
others got one of three rows for `LIKE 'ann%'`.

**Cause.** SQLite then applies half of the PRAGMA: the planner changes, and the matching doesn't. The engine tested the matching, found the
default, and reset nothing.

**Fix.** A setting that any stream has touched is assigned again for the next, whatever it reads as.

**Cost.** One PRAGMA for each such setting.

**Test.** `reuse::a_setting_that_sqlite_applied_in_part_stays_with_its_stream`, in the engine's tests.
