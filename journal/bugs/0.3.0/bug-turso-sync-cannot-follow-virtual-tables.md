# Turso's sync failed on virtual tables, with no cause named

An independent tester pulled a database with FTS5, and got "Virtual table module not found".

**Cause.** The client's engine lacks those modules.

**Fix.** A pull that finds news gets 409, with the name of the table or the vector index. Generated columns and auto-vacuum work with an option that no request shows, so the manual names it.

**Cost.** None beyond reading the schema.

**Test.** `what_a_local_engine_cannot_run_fails_and_so_does_a_revoked_token`.
