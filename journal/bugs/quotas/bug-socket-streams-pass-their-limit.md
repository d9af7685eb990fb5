# Idle streams took four times the limit for sockets

An independent tester found it. One team's idle streams grew a gateway by 1,200 MB, on a share of 256 MiB.

**Cause.** A stream was charged a guess of 4 KiB, and took 18 kB. About half of that was its channel's first block, which has room for 32 requests.

**Fix.** Requests are boxed, and a stream pays for the compiler's size of its future until its task has ended. The same load then took 217 MB. A stream that has no room is refused, and its socket stays open.

**Cost.** A team's share holds about 33,000 streams, where it held 65,000.

**Tests.** `gateway_shares::idle_streams_take_no_more_than_their_teams_share`.
