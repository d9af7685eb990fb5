# Copies of a live cluster's disks passed for it

[The journal](../command-line/bug-copied-folder-loses-the-originals-commits.md) had it first.

**It showed** when copies were started by hand at other addresses, while the cluster's members restarted. The real log nodes ended, and a database then waited for `accept-loss`.

**Cause.** A copied member dialed the addresses that it remembered, and the cluster took it for a member that had moved.

**Fix.** A member whose `--catalog` names itself and none of the voters' former addresses first pings every node of its table, before it speaks to any member. It ends if one answers that doesn't call it within 10 s, since that one works for another catalog. A cluster that has really moved has left no such node.

**Left.** Copies that can reach none of the cluster's nodes can [still use its bucket](../open/bug-copied-disks-use-the-clusters-bucket.md).

**Cost.** A catalog that moves as a whole needs every node with the old list stopped first, and takes up to 1 s longer to start.

**Test.** The scene `copied_disks::copies_of_a_live_clusters_disks_cost_it_no_commit`.
