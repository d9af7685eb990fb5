# Commits that compress well filled a page server's memory

A tester inserted `zeroblob(30000000)` over and over. A page server with a budget of 640 MB passed 2,000.

**Cause.** The budget was asked once for each batch from the log, before it came, and a batch of 1 MiB could expand to gigabytes.

**Fix.** A batch is applied in steps of about 4 MiB, as expanded, and the budget is asked before each.

**Cost.** One more checksum of each record.

**Test.** `a_backlog_of_commits_that_compress_a_thousandfold_fits`.
