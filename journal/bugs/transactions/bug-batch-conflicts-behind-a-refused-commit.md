# A batch could conflict behind a `COMMIT` that failed

Found by reading the look ahead. A batch read, broke a temporary table's deferred key, sent `COMMIT`, and then wrote whatever had become of that. The `COMMIT` failed and left the transaction open, so the write could conflict.

**Cause.** The look ahead took every `COMMIT` that was sure to run for the transaction's end.

**Fix.** After a write to a temporary table it reads on past one, unless the later steps need its success. **Cost.** Such a transaction takes the lock early if its request writes later.

**Test.** The engine's `snapshots::a_batch_never_conflicts_behind_a_commit_that_a_temporary_key_refuses`.
