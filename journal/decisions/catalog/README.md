# The catalog

- [A leader that keeps up with a lost zone](a-leader-that-keeps-up.md)
- [A new leader acts on its peers' reports](a-new-leader-and-a-silent-zone.md)
- [Restarting one member of the catalog while another is away](absent-members.md)
- [Awake databases outlast the catalog](awake-databases-outlast-the-catalog.md)
- [Backing up and rebuilding the catalog](catalog-backup.md)
- [Knowing that the catalog is behind](catalog-behind.md)
- [Commands that are safe at any time](catalog-commands.md)
- [Elections that are quick after a kill and still end on slow disks](catalog-elections.md)
- [Fencing what a restarted catalog has forgotten](catalog-fence.md)
- [The catalog's state: recent changes in memory, over redb](catalog-storage.md)
- [One clock for the cluster](cluster-clock.md)
- [Tying nodes to their cluster and its store](cluster-identity.md)
- [Fewer packets at the leader for each branch](fewer-packets-for-a-branch.md)
- [Going on without nodes after a power cut](going-on-without-nodes.md)
- [Is an idle database's memory a cache or a leak?](idle-memory.md)
- [A backup and a rebuild for ten million databases](large-rebuilds.md)
- [The leader is short of packets](leader-packets.md)
- [Log nodes join, return and leave through the backup](log-nodes-change-through-the-backup.md)
- [What a dead tenth of the fleet sets off](mass-failure.md)
- [One cluster for a bucket](one-cluster-for-a-bucket.md)
- [One kind of note on log nodes](one-kind-of-note.md)
- [A recovery's options act once](options-that-act-once.md)
- [A rebuild fails closed](rebuild-fails-closed.md)
- [A row that can gain fields](tagged-row-fields.md)
- [Ten million databases in one Raft group](ten-million.md)
- [No term is given out twice](terms-are-given-once.md)
- [Hourly usage moves to the store](usage-in-the-store.md)
