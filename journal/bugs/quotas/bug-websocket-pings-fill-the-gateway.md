# WebSocket pings filled the gateway

Found by an independent test of teams and limits. One socket with no token that sent pings and never read grew the gateway by 742
MiB in 4 s.

**Cause.** The library queues a pong for each ping without limit, and the gateway went on reading.

**Fix.** After 64 pings, nothing more is read until their pongs have been written. The time limit for `hello` is now looked at
before the socket, so a flood can't put it off.

**Cost.** None for a client that reads.

**Test.** `isolation::gateway_shares::pings_are_not_read_while_their_pongs_are_not`.
