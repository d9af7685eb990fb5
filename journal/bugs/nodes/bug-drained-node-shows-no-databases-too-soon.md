# A drained node showed no databases before it could be stopped

Found by CI, where `repair::a_drained_node_of_each_role_is_left_with_nothing` failed once.

**How it showed.** A compute was drained, listed with 0 databases and killed. The next insert got `OUTCOME_UNKNOWN`.

**Cause.** There were three.

- The list gave the count of the node's last heartbeat, which could be older than its databases. A new leader gave 0 for a node that it had yet to hear. So the test had mostly killed nodes that were still at work, log nodes too.
- Gateways kept their routes to a compute that really was empty, until they had heard of the drain and for 250 ms more. SIGTERM waits for that, but the list didn't.
- A gateway that was short of CPU wrote to a connection whose end it had yet to read. It then couldn't know that the request had never arrived.

**Fix.** A draining node shows at least 1 until its heartbeats have said 0 for half a second, during which it and every live gateway knew of the drain. Before a gateway sends a call, it asks the kernel whether the peer has hung up,
and then holds the request as one that wasn't sent. That also steadies every test that kills a compute and then writes.

Having the test kit wait until gateways have closed their sockets was considered. It would have helped no user, and delayed each of a series of kills.

**Cost.** A drain takes at least half a second. A gateway makes one more system call for each request, and each dialed link has a second file descriptor.

**Tests.** The scenes `orderly_stops::a_drained_compute_can_be_killed_as_soon_as_it_shows_no_databases`, `a_drained_node_shows_a_database_that_came_after_its_last_heartbeat` and
`a_stalled_gateway_sends_no_write_to_a_compute_that_has_died_meanwhile`, which each failed without the fix. The test that found it now also checks that the node has left the row.
