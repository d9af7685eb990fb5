# A new node took the cluster for one of 0.3.0

Independent testers found it twice. A new gateway gave a copy its real triggers, whose deletions were then made twice. A new compute on a full disk counted no bytes, and stranded copies.

**Cause.** `may_use` was false while the version was unknown, and nodes served meanwhile. Five calls in the gateway asked the catalog first, and all others didn't.

**Fix.** A node isn't ready until it knows the version, and the rule is at the door and not at each use:

- A compute, a page server or a log node finishes no handshake until then, but with a member. So a caller's message fails unsent. Log nodes also answer each other, since they compare rosters before their first heartbeat.
- A gateway asks the catalog before its first request, and fails as that call does. The calls on nodes are exempt, because a catalog that stands still may need them.
- A node whose folder is new, or already refuses older releases, uses the version even if it can't record that. The first try kept a new folder waiting for room, and failed the scene in which a wiped log node starts on a full disk.

Building each role only after the version is known would have made this a matter of types. It was rejected on paper: a rebuild asks new page servers and log nodes for their rows before it answers any heartbeat.

**Cost.** A node with a new folder is ready one sync and one heartbeat later.

**Test.** `a_new_node_serves_nothing_until_it_knows_the_version`.
