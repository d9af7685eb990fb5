# Python's script was unwatched on a new connection

An independent test of [an attempt to tell HAProxy from the client](../open/bug-python-transaction-is-aborted-behind-haproxy.md) found it. A connection's first request was a
script that began a transaction and debited. The network lost the credit and the `ROLLBACK`, and the next transfer committed that debit along with its own.

**Cause.** A connection was watched only from its second request. After the first, HAProxy's closing and a cut look the same.

**Fix.** The attempt was undone, so a connection is watched from its first request.

**Cost.** The HAProxy bug is open again. It loses nothing, and an option cures it.

**Test.** `failed_requests::lost::the_rust_clients_transaction_is_watched_from_its_first_request`.
