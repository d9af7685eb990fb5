# A rebuild dropped the commits of log nodes that its backup lacked

An independent tester found it.

**It showed** when log nodes were added after the bucket was copied, or while the backup was stalled, and then started 10 s late for a rebuild. Their commits were lost for good, under "Findings: 0".

**Cause.** The census read all log machines but one, and took "all" from the backup that it was testing, plus whoever called within 2 s.

**Fix.** Each log node keeps a *roster* of the log nodes in a file. A new folder isn't ready until running log nodes on two other machines have its name there. The census adds each name on a roster that it reads, and waits for it like any other.

**Why that is enough.** Take the first node to serve that the census doesn't know. Two machines that served before it listed it, and the census knows both. It reads one of them, or else counts as partial, which leaves a doubt and a hold. It spares one only if it knows of its retirement, from a backup or a roster that is later than the newcomer's arrival, and so has that too.

The roster goes by names, since a replaced disk under a known name is waited for anyway. A note was the first plan. But a note that names machines has no fixed size, and the leader would have had to judge each start of a log node.

**Left.** With fewer than two log machines running, a new one goes on with those that do. Otherwise a cluster that had lost them could never get new ones. It is then missed only if the backup lacks it, it is late, and no log node that the census reads has heard from a leader since.

**Cost.** A new log node waits for one small write on two machines. Each log node rewrites the file when a log node joins, moves, leaves or changes its disk.

**Test.** The scene `old_buckets::a_rebuild_waits_for_log_nodes_that_its_backup_lacks`.
