# What one request can make a node hold

Every limit was on what a client sends, or on the rows that SQLite returns. A reading of the nodes from end to end asked another question of
each buffer: how large can it get, and whose budget pays until it is freed? Each of these was then reproduced with ordinary requests.

| a tenant sends | what happened | now |
| --- | --- | --- |
| a cursor over 29 MiB of control characters | the row took six times that as JSON, more than a message between nodes may. The link closed, and other tenants' commits got `OUTCOME_UNKNOWN` | a large row leaves in parts |
| the same text as a protobuf argument | the same, in the other direction | 413, judged by its size as JSON |
| 1 MB of failing statements | their error messages came to 900 MB | messages are cut, and count as rows |
| 200 look-ups of an old commit at once | each read 10 MB of log into a cache of its own: 2.4 GB on the gateway | a team has 16 turns: 0.3 GB |

An answer also stopped counting as soon as it was made, though its client might never read it. It now counts against its database on the compute, and against
its team on the gateway, until it has been sent.

**Turns or bytes.** A budget in bytes would suit the calls on history better than a count, but a timestamp's epoch, and so its size, is known only once it has been read. A count
would have slowed the making of thousands of copies, so the admin's calls take no turn.

**A socket's answers.** An answer's first part was free, which bounds an HTTP connection but not a WebSocket: 1,024 streams could each hold
a part of up to 1 MiB. Charging every part to the budget would let two greedy teams fail everyone's modest answers. So each connection has 2 MiB of its own, and only the rest
draws on the budget. Parts under 4 KiB stay free, since losing a write's answer turns it into `OUTCOME_UNKNOWN`.

**Still bounded only by the limit on connections.** One part of an answer on each HTTP connection, and on each socket about 8 MiB of requests and 6 MiB of answers.

## A WebSocket's buffers

tungstenite's two buffers grow to the largest message and never shrink: 500 idle sockets that had each sent 1 MB and read 4 MB held 2.2 GiB. Sending in fragments would mend only one of them.
tokio-websockets and fastwebsockets keep their read buffers too, as far as we know, and soketto can't choose a close code; none was tried. So the library's end is made afresh on the same connection after any message over 32 KiB.
It can't hand back what it has read of the next message, so a small reader beneath it follows the frames' headers and keeps those bytes. The same 500 sockets now add 60 MiB (one run, debug build).
