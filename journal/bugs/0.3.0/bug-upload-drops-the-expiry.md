# An upload dropped the expiry

**Found by** an independent tester. A database that awaited a file never expired once it had one.

**Cause.** A reset and an upload each had a list of what the new row inherits.

**Fix.** Both use `Machine::succeed`.

**Cost.** None.

**Test.** `isolation::uploads::an_upload_keeps_the_expiry`.
