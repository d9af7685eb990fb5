# Deferred batches conflicted

An independent test of the SQL engine found it. Of 1,200 batches of `BEGIN DEFERRED`, a read, an update and `COMMIT`, 498 failed with
`SQLITE_BUSY_SNAPSHOT`.

**Cause.** The transaction took the lock only at its write, and its replay compared answers that the client had not even been sent.

**Fix.** If a transaction's first read is followed in the same request by a statement that may write, it takes the lock before that read. It
gives the lock up if the request ends without the write. Running `BEGIN IMMEDIATE` instead was considered, but that fails under
`query_only`, and would make a batch that writes only temporary tables wait.

**Cost.** Other writers wait while such a batch reads, as they do for `BEGIN IMMEDIATE`.

**Test.** `snapshots::a_batch_that_reads_before_it_writes_never_conflicts` and
`snapshots::a_batch_takes_the_lock_only_for_a_write_that_is_still_to_come`, in the engine's tests.
