# The cluster's version

## Problem

The greeting demanded an equal protocol version, and a new leader proposed new commands at once. So each release that changed a message stopped every database, and none could be taken back.

## Options

**A version for each link,** settled in the greeting. It covers messages only. Records, rows and heads pass through third nodes and the store, so what one link can carry says nothing of who will read them. Not built.

**One number in the catalog, raised in one step.** This was the first design. It has two holes, both found by reasoning:

- A node can go back between the leader's check and the commit.
- A log node that hasn't heard yet can be handed newer data, and then be restarted on the old release. It reads its files before it talks to anyone, and would take those records for damage.

**One number, raised in two steps.** Chosen. `finalize` raises `required`. Each node writes that to its folder and says so in a heartbeat. When all have, the leader raises `in_use`. An older release refuses such a folder before it reads anything else. A node that went back in the gap exits when it hears, and has seen nothing new. The cost is one small file for each node, and a `finalize` that waits for a node which died in those moments.

## Details

- The greeting carries the release's range and the folder's record. That refuses an old release with an *empty* folder before Raft can send it a snapshot. Asking the catalog first would not have: a member's Raft traffic doesn't wait for its heartbeats.
- The leader takes the highest record that any folder reports. So a catalog that was rebuilt from a backup older than the upgrade catches up by itself, and `finalize` needn't wait for the store.
- A catalog without a version takes the newest. That is right for a new cluster, and for one from 0.2.0, whose nodes all restart together anyway.
- The versions travel in a node's vitals, not in its stored record. A leader then knows nothing of a node that is down, and so waits for it, which is the rule that was wanted.
- A call that couldn't be decoded closed the link that all databases share, and an unknown method looked like an unreachable node. Both now give `Unsupported`. A malformed notice still closes the link, since its sender learns of a loss in no other way.

## Testing with one binary

A second build would double CI's longest step. The hidden option `--newest-version` makes a node claim one more version, which exercises every step but the changed formats themselves. Those need two real commits, and a check that no message changes without a new version. Neither exists yet: messages still change freely.

## The last full restart

The old release does the stopping, so only the order can help. One run each, from 3674eee to this code, in unoptimized builds on a busy machine, with 18 nodes and 300 databases that commit once a second:

| order | stopping | every database back | commits in doubt |
| --- | --- | --- | --- |
| SIGTERM to all at once | 10.6 s | 2.8 s later | 30 |
| SIGTERM to the gateways, and then SIGKILL to the rest | 0.1 s | 2.5 s later | 0 |

Every acknowledged commit was read back in both. The manual gives the second order.

## Left

A rebuild by an old release, with every folder emptied, reads a newer backup before it has heard of any version.
