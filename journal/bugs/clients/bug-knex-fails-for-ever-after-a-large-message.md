# Knex failed for ever after a statement of over 32 MiB

An independent test of the real clients gave the lead. On a WebSocket, one statement past the limit left every later query failing.

**Cause.** The gateway closed the socket, and Knex's driver never reconnects.

**Fix.** The gateway reads past the message, takes the request's ids from its first bytes, and refuses it with `TOO_LARGE` in its place on its stream, which aborts an open transaction.
That is done only for an `execute` in one frame of JSON, as Knex sends it. A batch might begin a transaction, so it still closes its socket.

**Cost.** The refusal comes when the message has been sent. Until then the message counts against its database's share of the gateway's memory, and one that passes that closes the socket.

**Test.** `clients::failures::habits::knex_keeps_its_socket_after_a_statement_that_is_too_large`, and `gateway::transactions::a_refusal_on_a_socket_aborts_its_transaction`.
