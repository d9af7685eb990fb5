# A second error hid that a COMMIT was aborted

An independent test of the real clients found it. `db.transaction()` reported "no transaction is active" instead of `TRANSACTION_ABORTED`.

**Cause.** The failed `COMMIT` ended the aborted state, so the `ROLLBACK` that its message asked for failed.

**Fix.** One `ROLLBACK` succeeds after a failed `COMMIT`.

**Test.** `failed_requests::endings::a_rollback_succeeds_after_a_failed_commit`.
