# Python's retry joined a transaction that a proxy had cut

An independent test of the real clients found it. The credit and the `ROLLBACK` were lost, and the next try's debit joined the first.

**Cause.** The client keeps its baton, and nothing watched its connection.

**Fix.** When the connection that brought the Rust client's latest request ends, its transaction is rolled back, unless the baton has been used since.
HTTP proxies close connections freely, so this applies only if the headers are as the client wrote them.

Small cursors counted too at first. But the client sometimes closes its connection when it drops one, which aborted 11 of 600 sound
transactions, so only pipelines do.

**Behind an HTTP proxy the bug stays, and so it does just after a cursor.** The server gets [byte for byte](../../decisions/clients/twin-programs.md#pythons-lost-rollback-and-haproxy) what a program that debits twice would send.

**Cost.** A proxy that changes no header, and closes an idle connection in mid-transaction, aborts that transaction.

**Test.** `failed_requests::lost::the_rust_clients_transaction_ends_with_its_own_connection_and_not_with_a_proxys`, and the real clients in
`clients::failures`.
What is left is shown by `clients::failures::proxies::pythons_retry_starts_afresh_after_a_lost_rollback`, which is expected to fail.
