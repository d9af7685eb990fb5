# `execute("BEGIN")` succeeded, and began nothing

An independent tester found it. With `@libsql/client` or Drizzle, a program awaited its `BEGIN`, debited an account, failed, and sent `ROLLBACK`. The debit had committed alone.
`executeMultiple("BEGIN; UPDATE ...")` succeeded too, and lost its write.

**Cause.** The client closes its stream behind each call, and the close rolled back in silence. The guard knew only a `SAVEPOINT` that was followed by `get_autocommit` and `close`.

**Fix.** A request notes where the connection entered its transaction. If its close finds that open, with no statement failed, each of its statements fails.
A transaction that only ran queries for their rows is let be: that is a correct way to read one snapshot.

On a WebSocket the close is another message. The gateway sends a ping first, and waits for the close or the pong. That replaces a timer of 250 ms for settings.

**Cost.** One more round trip for such a request on a socket, which fails if the client answers no pings. A pipeline that wrote and then rolled back by closing must now send `ROLLBACK`.

**Tests.** The engine's `endings::a_transaction_that_its_own_requests_close_rolls_back_fails`, and in `clients::failures::habits`,
`libsql_client_is_told_of_a_transaction_that_it_begins_or_ends_unawares` and `a_lone_begin_fails_on_a_socket_however_late_its_close_arrives`.
