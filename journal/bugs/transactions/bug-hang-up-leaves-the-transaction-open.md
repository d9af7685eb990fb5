# A hang-up left the transaction open

An independent test of clients' records under faults found it. A request was cut in its body, and `COMMIT` succeeded without it. A hang-up in a large
answer kept the lock for 10 s.

**Cause.** The gateway's short path dropped an unfinished request, and nobody ended the transaction of an unread answer.

**Fix.** An unfinished request goes to hyper, like any that is unusual. The compute aborts the transaction of a pipeline whose parts aren't all
fetched.

**Test.** `failed_requests::lost::a_client_that_hangs_up_in_a_request_or_its_answer_loses_its_transaction`.
