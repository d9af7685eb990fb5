# A drain called a running `COMMIT` aborted

An independent test of the core found it. A slow `COMMIT` timed out while its compute was drained. Its repeat got `TRANSACTION_ABORTED`, and the first then committed.

**Cause.** The drain's pause, which an earlier fix had added, forgot every stream, even one whose request was still running. The database then went on serving.

**Fix.** A running stream stays listed until its request ends, and is dropped then.

**Cost.** None.

**Test.** `failed_requests::repeats::a_commit_that_runs_on_through_a_drain_is_not_called_aborted`.
