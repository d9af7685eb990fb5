# A stopping gateway fails a few writes on WebSockets (open)

An independent test of clients' records under faults found it. SIGTERM failed 21 of 65,113 writes outside transactions. None of them had run.

**Cause.** The gateway closes a socket when nothing is in flight, and a request can cross that close. The protocol has no way to ask a client to move,
no answer may follow a close, and `@libsql/client` doesn't send a request again.

**What was tried.** The real client ran against a stand-in server 5 ms away, which closed its socket 50 times in each of three ways.

| the server closes | writes that failed, sent one at a time | sent at random times |
| --- | --- | --- |
| when a ping's answer finds nothing in flight | 50 | 38 |
| in one packet with its last answer | 50 | 19 |
| the same, after an invalid message, which the client notices at once | 0 | 20 |

The third breaks the protocol, and helps only a client that waits for each answer. Any other can send while the close is on its way, so only the client can close
safely. It moves to a new socket every minute, but serving the old ones for that long would keep a lone gateway's restart waiting as long, and an idle one never moves.
The manual says to take a gateway out of the balancer a minute before.

An idle client and one whose request is on its way have [sent the same bytes so far](twin-programs.md#shorter-pairs), and the client reads nothing after a close. So no moment for closing is safe.

**Left untried.** Never closing: handing the open sockets to the next process on the same machine. That would cover a restart, but not a machine that leaves.

**Test.** `clients::failures::proxies::a_stopping_gateway_answers_a_write_that_is_on_its_way_down_a_socket` delays one write in a proxy, and is
expected to fail.
