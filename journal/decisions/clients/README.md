# Clients

- [A mark is written only by a push, and what else Turso's sync is refused](a-mark-is-written-only-by-a-push.md)
- [A stream lives in its baton](batons.md)
- [Changed rows are found by comparing trees, along paths that the commit notes](changed-rows.md)
- [The gateway forwards bytes, and translates everything else into them](gateway-forwarding.md)
- [Holding and resending requests at the gateway](gateway-retries.md)
- [Go's hidden rollback, and names that were ignored](go-and-jdbc.md)
- [Half transactions: refuse instead of guessing](half-transactions.md)
- [Each request of HTTP/2 counts as a connection](http2.md)
- [A driver of our own for JavaScript](javascript-driver.md)
- [Local copies: a position in two numbers](local-copies.md)
- [A transaction ends at any sign of a lost request](lost-requests.md)
- [One rule for pushes](one-rule-for-pushes.md)
- [A push is a list of changes, and a mark never goes back](pushes.md)
- [A driver of our own for Python](python-driver.md)
- [A lost `COMMIT` can be repeated](repeated-commits.md)
- [A held request, and a name that is used again](reused-names.md)
- [A shape is a filter over the feed, and the server keeps nothing for it](shapes.md)
- [Stops: a frame never changes](stops.md)
- [Triggers fire only on the server](triggers-fire-only-on-the-server.md)
- [Programs that no server can tell apart](twin-programs.md)
- [When the Python driver begins a transaction, and who owns it](who-owns-a-transaction.md)
