# Tying nodes to their cluster and its store

**Problem.** Nodes compared only the bucket's name. A page server with another `--store-url` was healthy, uploaded there, and the log then let go of
those commits. A second cluster that rebuilt from a live bucket deleted the first one's backup and databases. A new catalog at the old
addresses made the log nodes drop everything, since it listed none of their databases.

## The store

Only the last of these was built. The others fail on paper.

| check | fails because |
| --- | --- |
| compare URLs with the leader's | one store has several names, and `localhost` names a different one on each machine |
| read a marker that holds the cluster's id | a copy of the bucket has the marker too |
| the leader writes a nonce, and the node reads it | a replica that follows the real bucket passes, though what is written to it never comes back |
| the node writes a nonce, and the leader reads it | chosen. It tests the very thing that an upload relies on |

It costs each start a PUT, a HEAD and a DELETE, and nothing afterwards. The leader can itself be the one that is wrong, so a member's probe needs a majority of the
members. If all of them are wrong alike, the marker and the backup's reach give it away: a member's disk records how far the backup had come.

| with a store of 50 to 300 ms, on a busy machine; medians | before | after |
| --- | --- | --- |
| a new cluster answers (3 runs) | 0.9 s | 2.0 s |
| a restarted page server is healthy (9 runs) | 0.04 s | 0.6 s |
| all three members restart and are healthy (9 runs) | 1.1 s | 1.1 s |

**While the store is down.** Waiting for the check would turn an outage of uploads into an outage of every node that restarts during it. Remembering in the
node's folder that a URL once passed helps no node whose disk is new, and trusts that a URL keeps its meaning. But keys are never reused, so an object that
is found is right wherever it is found. The client therefore lets those reads through, and fails all else until the check passes. In an outage
those requests would have failed anyway.

## The catalog

An id in the connection's handshake came first to mind. A new catalog has no id yet when nodes connect to it, so that connection would pass
and stay open. An id in each heartbeat races with a log node's poll. So the catalog's client greets each member's process before its first
request, and a member gives no id until it has one. That is one round trip for each pair of processes.

## Drills

A fingerprint of the secret in the marker stops a drill only if it has new credentials, and most would copy them. It also stops a real recovery after they
have been lost. The store can't show that a cluster is alive, since an idle one makes no requests. Dialing the old members proves something only if they
answer. What a true heir has and a drill lacks is the old nodes: they greet only the catalog that they work for, and the backup knows their disks. That also
works for clusters from before ids. With every disk gone, a recovery and a drill look the same, so the operator has to say which it is.
