# A rollback under a block kept the write lock

An independent tester found it. After the lift, writers waited up to 10 s for a transaction that its client had ended.

**Cause.** The gateway tells the compute with an ordinary `close`, which the block refused.

**Fix.** No block or budget refuses a request that only closes a stream in a transaction. Its token is checked as ever.

**What was rejected.** The watch on parked transactions looks once a second, so it would miss a short block, and it would abort transactions that may still commit.

**Test.** `gateway::blocks::a_stream_that_closes_under_a_block_lets_go_of_the_lock`.
