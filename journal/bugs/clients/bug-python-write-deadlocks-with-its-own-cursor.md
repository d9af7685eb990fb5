# Python's write deadlocked with its own cursor

An independent test of the real clients found it. An `UPDATE` inside a loop over 40 MB waited 30 s, and the query failed.

**Cause.** A cursor ran ahead for a waiting request only by 16 MiB.

**Fix.** It runs ahead by 160 MiB, which counts against the database's memory. Past that the transaction is aborted after 2 s, with the cause.

**Test.** `failed_requests::cursors::a_transaction_writes_while_its_large_cursor_is_unread`.
