# Another stream's rollback ended a deferral of keys

The engine's own comparison with plain SQLite found it, in a run of 1,000 seeds. After one stream had rolled back a change of schema, another's
`PRAGMA defer_foreign_keys = 1` didn't hold for its next statement outside a transaction. A `REPLACE` that SQLite allows failed its foreign key.

**Cause.** SQLite drops its parsed schema at such a rollback, and reads it again while it prepares the next statement that needs it. That read is a
transaction, whose end turns the deferral off.

**Fix.** The engine has the schema read before the next statement, as one of its own, which leave no trace.

**Cost.** One trivial statement is prepared after each transaction that may have changed the schema.

**Test.** `reuse::anothers_undone_change_of_schema_leaves_keys_deferred`, in the engine's tests.
