# A dropped cursor skipped the rest of its batch

An independent test of the command line and outside reports found it. A cursor of a debit, a 40 MB query and a credit was closed early, and `COMMIT`
stored the debit.

**Cause.** Past 16 MiB any batch began to stream, and stopped when its reader left.

**Fix.** Entries leave only once the rest of the batch is queries. At first only whole batches of queries streamed, but that would have limited
`BEGIN` and a large query too.

**Cost.** Rows before a batch's last statement that isn't a query are limited to 160 MiB, as a pipeline's are.

**Test.** `failed_requests::cursors::a_cursor_that_is_dropped_has_run_all_but_its_last_queries`.
