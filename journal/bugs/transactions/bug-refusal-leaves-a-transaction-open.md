# A refusal left a transaction open

A later independent test of the clients found it. A transaction that had read nothing got `UNAVAILABLE` for its debit, and committed its credit.

**Cause.** The abort went by a flag that isn't set when the snapshot or page 1 can't be had. `describe` never aborted for a refusal.

**Fix.** Both go by the error's code too.

**Test.** `streams::a_refusal_aborts_a_transaction_that_has_yet_to_read`, in the engine's tests.
