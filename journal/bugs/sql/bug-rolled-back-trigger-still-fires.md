# A temporary trigger fired after it was rolled back

An independent test of the SQL engine found it. A transaction made a temporary trigger, another stream changed the schema, and the
transaction read and rolled back. The trigger still fired, and its rows were committed.

**Cause.** The transaction moved to the newer snapshot and parsed the schema again. That made SQLite forget that a rollback must discard
what it had parsed.

**Fix.** Creating the trigger now [binds the transaction](../transactions/bug-schema-error-escapes-the-snapshot.md) to its snapshot, so the schema is never
parsed again while it has changes of its own. Noting the parse and repeating it after a rollback was the first plan, and proved needless.

**Cost.** Nothing that matters.

**Test.** `reuse::a_temporary_trigger_that_was_rolled_back_is_gone`, in the engine's tests.
