# Python's first write can commit alone, and its PRAGMAs don't hold (open)

A review of the code found it. A transaction's first write commits at once if it begins with `REPLACE` or a comment, and `PRAGMA foreign_keys = OFF`
is gone by the next statement.

**Cause.** The driver sends `BEGIN` only before a text that starts with `INSERT`, `UPDATE` or `DELETE`, and closes its stream after any other
statement outside a transaction.

**Why no server can mend it.** The real client was [recorded](../../decisions/clients/twin-programs.md#pythons-first-write) running a `REPLACE` and `rollback()`, and then the same `REPLACE` with `isolation_level=None`, which
must commit at once. Both sent the same two requests, headers included, and `rollback()` sent nothing. After `close` the client drops whatever baton it is given. Refusing the PRAGMA would stop the migration tools that send it.

**Test.** `clients::failures::defects::pythons_first_write_can_be_rolled_back_however_it_begins`, which is expected to fail.
