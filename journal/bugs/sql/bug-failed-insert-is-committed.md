# An INSERT that failed its foreign key was committed

An independent test of the SQL engine found it. After one stream had run an `INSERT` under `defer_foreign_keys`, the same text failed on
another stream, and its row was committed all the same.

**Cause.** The kept program counted the violation instead of halting, and had no statement journal to undo its row. SQLite turns that
setting off at the commit without expiring any statement.

**Fix.** Before each statement, the connection compares SQLite's flag with the one that its programs were made under, and forgets them if it
differs.

**Cost.** Statements are prepared again after a transaction that deferred its keys.

**Test.** `reuse::a_program_for_deferred_keys_ends_with_its_transaction`, in the engine's tests.
