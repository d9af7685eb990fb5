# Branches made at once passed a page server's budget

An independent test of storage made 32 branches at once of a database with 15 MB of records. The page server reached 555 MB, with a budget of 384.

**Cause.** Each branch copied the epoch's records in memory, outside any budget.

**Fix.** A branch or copy takes its share of the memory for large checkpoints first, on gateways too. A chunk that is cut is no longer expanded whole.

**Cost.** Such branches wait their turn.

**Test.** `many_branches_at_once_of_a_long_run_of_records_fit`.
