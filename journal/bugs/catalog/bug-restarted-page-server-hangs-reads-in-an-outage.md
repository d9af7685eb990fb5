# A page server that restarted in an outage of the catalog hung its reads

An independent tester found it. The server took its old databases as guests, and never gave a page that was only in the log.

**Cause.** It knew no log node's address, and a compute kept any stand-in that answered. Its guard on the store also made probes fail, so some requests were told that the store was down.

**Fix.** A page server keeps the log nodes in its folder, as a gateway keeps the computes. One that doesn't know a segment's nodes refuses to stand in. A read that has had no page for 8 s goes on to the next server, whatever the cause. A probe that the store has answered counts, even under the guard.

Carrying the addresses in the call would also serve a lone server on an empty folder. It needs a new message, and so wouldn't work until an upgrade is final.

The tester also saw one server take 12 of 13 guests. The order of servers came from a hash that mixes poorly, and now comes from SipHash.

**Tests.** The scene `catalog_outages::a_lone_page_server_that_restarts_in_the_outage_reads_the_log` and the two after it, the episode `restarts-in-outages`, and `a_lost_servers_databases_spread_evenly`.
The scene with an empty disk, and two seeds of the episode, pass without the fix too.
