# A dialer took any role for the node that it wanted

Found by reading, before any release. A receiver checked its caller's role, but a dialer checked only the name that its peer gave, which is the peer's own word. So did a link that moved.
Every node has the one TLS key, so a captured go-between could finish the handshake itself, in its own role and under the name of the node beyond it. A log node would then have got a gateway's SQL or a compute's page reads, and its answers would have been believed. Only calls to the catalog's leader were checked, after the link had opened.

**Fix.** A link is dialed for a role, and fails unsent if its peer proves another. The addresses in `--catalog` are dialed for a member. A link moves only to the role that it opened with. A peer that proves the secret itself passes, as it does at a receiver.

**What stays.** A node can still pose as another of its own role. The role comes from the fleet's list, so it follows a name that is retired and then taken by another role.

**Why no test saw it.** The tests tried every method as every caller, and never the wrong role as the receiver.

**Tests.** `a_link_opens_only_to_the_role_that_it_is_meant_for` and `a_link_never_moves_to_a_node_of_another_role`.
