# An export went on after its database had left the token's reach

An independent tester read it in the code. A token for the prefix `pr-` got the whole file of a database that was renamed `main` meanwhile.

**Cause.** Each chunk checked that the token stood, but not that it still reached the database.

**Fix.** Under a token with a scope, each chunk checks the database's row too.

**Cost.** One read of the catalog for each chunk, as read-only tokens already had.

**Test.** `gateway::tools::an_export_ends_once_its_database_is_renamed_out_of_reach`.
