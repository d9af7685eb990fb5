# Old catalog disks trusted a stale backup

An independent test of the log and the catalog found it.

**It showed** as 20 of 21 acknowledged rows gone with no report, when all members' disks went back 10 s, the backup was as old, and the catalog started before
the log nodes.

**Cause.** The store's having nothing later was enough to call the disks sound. The log nodes then replaced what they had heard with the old catalog's earlier
index.

**Fix.** The store can only show that disks are old. Half of the log nodes must answer too, and what a node has heard never goes back. They are asked at the
addresses from which they have called, since a whole cluster may move. Those that are retired, or were drained and stopped, don't count.

**Cost.** After most members restart, the catalog waits for half of the log nodes. Its refusals say so, and name `--rebuild-without`.

**Test.** `catalog_recovery::old_disks::the_store_alone_never_vouches_for_the_members_disks`.
