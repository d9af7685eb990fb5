# An encryption key is ignored on a WebSocket (open)

It was noted with [the other requests for protection](../../decisions/sql/requests-for-protection.md). Over HTTP, `remoteEncryptionKey` gets status 400. Over a WebSocket, the program runs, and nothing is encrypted.

**Cause.** `@libsql/client` gives its WebSocket only the URL and the token.

**Why no server can mend it.** The handshake and every frame are [those of a client with no key](../../decisions/clients/twin-programs.md#shorter-pairs).

**Test.** `gateway::protection::a_key_is_refused_on_a_socket` is expected to fail.
