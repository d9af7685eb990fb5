# Each request of HTTP/2 counts as a connection

A browser has six connections of HTTP/1.1 to a host, so [a seventh shape froze its page](../../bugs/clients/bug-seventh-shape-freezes-a-page.md). But the gateway's limits on memory and its teams' shares all count connections, and assume one request on each.

| question | chosen | others |
| --- | --- | --- |
| which calls | All of them | The protocol is chosen in the handshake, before any path is known. Asking for HTTP/1.1 on one stream makes a browser use it for the whole host |
| the limits | A request takes the connection's place if that is free, and otherwise one of its own. With none free, its stream is refused | One place for 256 requests would multiply each team's share |
| the library | `h2`, with a time-out on the client's window | hyper's server has no time-out there. A client that withheld its window would keep its answer, and its team's budget, for good |
| the window | 256 KiB for each request, with no smaller limit on the connection | With twice that for a connection, [waiting imports stopped all else](../../bugs/clients/bug-waiting-imports-stop-a-connection.md). A larger one for a request is memory that any stranger can fill. This one allows about 5 MB/s at 50 ms, by arithmetic, so the command line keeps to HTTP/1.1 |
| who the caller is | A request gets `Host` last, and `Connection: keep-alive`, so it is judged as one from `fetch` | Without the second, a libSQL client would pass for the owner of a connection that it shares |

Only the chosen design was built.
