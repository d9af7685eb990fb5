# One task's time-out aborted another's transaction

An independent test of the real clients found it. Two tasks shared a Rust `libsql` connection. One gave up on its own statement, and the other's transaction was aborted.

**Cause.** [The watch on that client's connections](../open/bug-python-retry-joins-a-transaction-that-a-proxy-cut.md) ended only when the next request was answered. The second task's
request took the idle connection from the pool, and giving up closed it.

**Fix.** The watch ends when the next request has arrived whole. A hang-up during that request already ends the request's own transaction.

**Cost.** None.

**Test.** `failed_requests::lost::the_rust_clients_transaction_outlives_a_connection_that_another_request_has_taken`.
