# A replaced compute began a stale transaction

An independent test of the SQL engine found it. `ROLLBACK` and `BEGIN CONCURRENT` in one request began a transaction that read what an acknowledged
commit had changed.

**Cause.** The request reported no new snapshot, so it inherited the old transaction's confirmation.

**Fix.** A request that begins a concurrent transaction inherits none.

**Test.** `failed_requests::refusals::a_concurrent_transaction_reads_nothing_that_the_log_has_not_confirmed`.
