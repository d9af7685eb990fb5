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

An idle client and one whose request is on its way have [sent the same bytes so far](../../decisions/clients/twin-programs.md#shorter-pairs), and the client reads nothing after a close. So no moment for closing is safe.

**A second attempt.** A real gateway was built to close its listener, and serve its sockets for 65 s more. Eight real clients wrote through HAProxy from 5 ms away, and a ninth kept one stream, as Knex does. Each row is one run.

| the gateway | it stopped after | the eight's failed writes | the ninth |
| --- | --- | --- | --- |
| as it is, beside another | 5 s | 6 of 2,165 | failed |
| serving on, beside another | 70 s | 0 of 15,472 | failed |
| serving on, alone and not started again | 70 s | 125 of 12,620 | failed |

That helps only a busy `@libsql/client` with another gateway to go to, just as the manual's step does. It keeps the next process from starting for 70 s, while a lone gateway takes no connection. So it was not put in.

**Left untried.** Never closing: handing the open sockets to the next process on the same machine. That would cover a restart, but not a machine that leaves.

**Test.** `clients::failures::proxies::a_stopping_gateway_answers_a_write_that_is_on_its_way_down_a_socket` delays one write in a proxy, and is
expected to fail.
