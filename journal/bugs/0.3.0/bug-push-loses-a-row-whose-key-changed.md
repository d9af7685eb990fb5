# A push lost the change of a key

An independent tester changed a text key through `@tursodatabase/sync` 0.7.2. The push succeeded, and changed nothing.

**Cause.** The client puts the new key in its `WHERE`.

**Fix.** Such an update is refused if it finds no row. The old key is never sent, so it can't be stored.

**Cost.** An update that sets a key to itself is refused too, if another client has deleted its row.

**Test.** `changes_that_a_client_has_garbled_are_refused`.
