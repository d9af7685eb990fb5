# Python's transaction was aborted behind HAProxy

An independent test of [the fix for its lost `ROLLBACK`](bug-python-retry-joins-a-transaction-that-a-proxy-cut.md) found it. A transaction that paused
for seconds was aborted when HAProxy closed its idle connection.

**Cause.** HAProxy changes no header by default, so its connection was taken for the client's own.

**What was tried.** The real client ran against a stand-in server, directly and through HAProxy 2.6. Its requests are the same bytes both ways.

- HAProxy ends an idle connection with a reset, but so does a cut that loses a request. Going by that, or by the port in `Host`, would bring the worse bug back.
- `Proxy-Connection` and `WWW-Authenticate: Negotiate` in an answer change nothing.
- An answer in HTTP/1.0 makes the two order their headers differently, but cursors then lose their chunks.
- `Connection: close` in an interim answer is obeyed by HAProxy, and skipped by the client.

**Fix.** The last one. A connection that looks like the Rust client's own gets such an interim answer first, and is watched only from its second request.
The client may open a new connection after a cursor, so the gateway remembers those transactions, and watches their next connection at once.

**Cost.** Such a proxy opens a connection for each request of these clients: 400 transactions took 9.4 s through HAProxy and 6.2 s directly, in a debug build.
`--public-url` or `X-Forwarded-For` avoids that. A first request that both begins a transaction and writes, as a script can, isn't watched.

**Test.** `clients::failures::proxies::pythons_transaction_outlives_a_proxys_idle_connection`, whose proxy now obeys `Connection: close`, and
`failed_requests::lost::the_rust_clients_transaction_ends_with_its_own_connection_and_not_with_a_proxys`. The first report's script passes with the real HAProxy.
