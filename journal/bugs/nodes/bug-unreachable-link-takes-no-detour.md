# A link that was turned back as unreachable took no detour

Found by an independent test of the log and the catalog.

**How it showed.** A gateway's routes to both computes were of the kind `unreachable`. After its restart it gave 503 for 41 s, with every node healthy.

**Cause.** A dial ended at the direct way's first error, before the detour's head start had passed.

**Fix.** After an error that a router or firewall gave, the dial waits a second for a go-between. A refused connection and a failed handshake still fail at once, since they come from the node itself.

**Cost.** A dial to a machine that is gone fails a second later.

**Test.** `network::tests::a_dial_that_the_network_turns_back_takes_a_detour`, in `tidewell-net`.
