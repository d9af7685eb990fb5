# A time-out in an upload aborted another task's transaction

An independent test of [the fix for time-outs](bug-rust-time-out-aborts-another-transaction.md) found it. The second task gave up while its 20 MB request was still being sent.

**Cause.** That fix ended the watch only for a request that arrived whole.

**Fix.** It also ends when what has arrived says that the request has no baton. One that is cut short before that may be the watched transaction's own.

**Cost.** None.

**Test.** `failed_requests::lost::the_rust_clients_transaction_outlives_a_connection_that_another_request_has_taken`.
