# A push dropped the real table for a temporary one

An independent tester dropped a copy's temporary table, and the server lost its table of that name.

**Cause.** The client pushes changes of the temporary schema without its name.

**Fix.** A push is refused if it drops a table that it found there when it tried to create it. A mere write to such a table still reaches the real one: it has the bytes of two copies that each create the same table.

**Cost.** That copy must start afresh.

**Test.** `changes_that_a_client_has_garbled_are_refused`.
