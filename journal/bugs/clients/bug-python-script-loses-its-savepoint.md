# Python's script lost its savepoint

An independent test of [the fix for a lone `SAVEPOINT`](bug-sqlalchemy-savepoint-commits-its-first-write-alone.md) found it. After
`executescript("SAVEPOINT a; UPDATE ...")`, another write and `commit()`, every call had succeeded and the first write was missing.

**Cause.** The client doesn't know that a savepoint can begin a transaction, and closes its stream with the script. Only a `SAVEPOINT` that came alone
was refused.

**Fix.** The `get_autocommit` before `close` fails if such a transaction is still open, and the client raises that error. Judging by the script's text
would miss nested savepoints. A statement's own error takes precedence.

**Cost.** None.

**Test.** `failed_requests::endings::a_script_fails_if_its_stream_closes_over_its_savepoint`.
