# defer_foreign_keys was forgotten before BEGIN

An independent test of the SQL engine found it. The PRAGMA was lost if the stream had a temporary table, or if the schema changed before its
`BEGIN`.

**Cause.** SQLite turns it off at the end of any reading statement outside a transaction, and the engine runs such statements of its own.

**Fix.** `Connection::aside` turns it on again after each of them.

**Cost.** Nothing that matters.

**Test.** `reuse::keys_stay_deferred_until_the_transaction_that_follows`, in the engine's tests.
