# Kept streams held uncounted SQL

Found by an independent test of teams and limits. 1,024 idle transactions with 1 MB of stored SQL each grew a compute by 1.1 GB.

**Cause.** A parked session kept its stored SQL, which no budget covered.

**Fix.** It drops that when it is parked, and takes it back from the next baton, which has it anyway.

**Cost.** Each request in a transaction decodes its baton's state.

**Test.** `isolation::compute_shares::a_kept_streams_stored_sql_waits_in_its_baton`.
