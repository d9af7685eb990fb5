# Two retyped columns can't get their types back (open)

An independent tester found it. libSQL's `ALTER COLUMN` had made two text columns integers. Giving either its old type back [is refused](../0.3.0/bug-stored-default-converts-other-columns.md) for the other. Nothing changes, and the refusal now says to rebuild such a table.

**Cause.** The newer rows need converting. The update also rewrites the older ones, whose other column it would change.

**Attempt.** An update that skipped the rows whose value fits was built. It changed no other value. But the `integrity_check` that follows, which judges the new definition's constraints, then failed with "TEXT value in t.phone".
Ignoring those complaints would be unsafe: the check of one table stops at 100, so they could hide a broken constraint. The attempt was undone.

**Test.** The engine's `added_columns::two_retyped_columns_get_their_types_back` is expected to fail.
