# A stopping gateway fails a few writes on WebSockets (open)

An independent test of clients' records under faults found it. SIGTERM failed 21 of 65,113 writes outside transactions. None of them had run.

**Cause.** The gateway closes a socket when nothing is in flight, and a request can cross that close. The protocol has no way to ask a client to move,
no answer may follow a close, and `@libsql/client` doesn't send a request again.

**Considered.** Closing together with an answer doesn't help, since the client sends its next request before it notices. That client moves to a new
socket every minute, so serving the old ones for that long would do, but would keep a lone gateway's restart waiting as long. The manual says to take
a gateway out of the balancer a minute before.

**Test.** `clients::failures::proxies::a_stopping_gateway_answers_a_write_that_is_on_its_way_down_a_socket` delays one write in a proxy, and is
expected to fail.
