# A setting that was refused took effect

Found by an independent test of clients' records under faults. A `PATCH` got 503, yet `delete_protection` was off.

**Cause.** After the command, the call read the database's state for its answer, and passed on that read's failure.

**Fix.** It falls back on the row that the command returned. A call on a node, which ended the same way, now gives
`OUTCOME_UNKNOWN` and says that the change is recorded.

**Cost.** None.

**Test.** `isolation::management::a_setting_that_has_been_recorded_is_not_reported_as_refused`.
