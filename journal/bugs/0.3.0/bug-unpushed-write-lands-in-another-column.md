# An unpushed write landed in another column

An independent tester updated a row in a copy, and dropped an earlier column. The push set the next column instead.

**Cause.** The client keeps a change by its columns' places, and names them by its later schema.

**Fix.** A push is refused if it drops a column before one that it has named. That is only a part: after a migration on the server and a pull, the push has a correct program's bytes. Refusing such pulls would stop every copy at each migration.

**Cost.** That copy must start afresh.

**Test.** `changes_that_a_client_has_garbled_are_refused`.
