# One stale answer of DNS hung databases for good

An independent tester found it.

**It showed** when a node's host name led to another node for a few seconds, as it can after pods swap addresses. Computes kept their wrong links after DNS was right. Wakes gave 503 or no answer, and every node was `healthy`.

**Cause.** A link was dialed by address alone. The handshake gave the peer's name, but nothing compared it, and the wrong node answered pings.

**Fix.** A message for a node reaches that node, or fails. `Network::link` takes a name and an address, and the dial compares the greeting before any message leaves, on a detour too. So no node can answer for two in a quorum of log nodes, of notes or of the store's check. A mismatch counts as unreachable. It isn't a refusal, which the leader takes for a death and a rebuild for an empty page server.

The addresses in `--catalog` have no names, and neither has a go-between's target. Such a link dials its host name again after 1 s, 2 s and so on up to 64 s, and ends if another process answers. Closing it only when its peer isn't a catalog member would miss one member in another's place.

**Cost.** A nameless link to a host name costs a handshake a minute. Catalog members have a second link to each other. A dead node whose address another has taken is found by its silence, in 1.5 s, and no longer at once.

**Tests.** `a_message_reaches_its_node_or_fails` and `a_link_that_names_no_node_outlives_no_stale_answer`, in `tidewell-net`.
