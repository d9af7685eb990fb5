# Two local clusters could share a port

Found by a developer who read the code, after `formats::every_stored_cluster_opens` had failed once and a catalog member had once ended as its cluster started. Neither failure was kept, so this is only their likely cause.

**How it showed.** One cluster's log node was down. Another `tidewell up`, whose `ports.json` named the same port, gave it to a compute. The log node then ended at each start with `Address already in use`.

**Cause.** `tidewell up` holds each port with a socket that doesn't listen. A cluster that draws a new port finds it taken. One that comes back to an old port binds with `SO_REUSEADDR`, to get past its own lingering connections,
and that also got past the holder, whenever the holder's node was down or still starting. The tests start ten stored clusters with over twenty old ports each, beside ten other clusters that kill nodes.

**Fix.** Each port also has a lock, the name of an abstract socket.

**Cost.** One more file descriptor for each port.

**Test.** `a_cluster_does_not_go_back_to_a_port_that_another_holds_for_a_node_that_is_down`, beside the code.
