# A replica's transaction answered below the minimum position

An independent test of clients' records under faults found it. With a minimum of 2, an open transaction answered at 1.

**Cause.** Only the replica's position was checked, and not the transaction's snapshot.

**Fix.** The request is refused as `UNAVAILABLE`, which aborts the transaction. The first fix missed a transaction whose snapshot was
settled by a statement that read no table.

**Test.** `failed_requests::refusals::a_replicas_transaction_refuses_a_position_that_it_cannot_show`.
