# An independent test of footholds and single leaves

A tester who wrote neither ran [footholds](../decisions/wakes/footholds.md) and [single leaves](../decisions/wakes/single-leaves.md) on real processes, with a debug build on a saturated machine. The databases had 6 to 50 MB, so nothing here speaks of speed or of large databases.

| aim | what was done | result |
| --- | --- | --- |
| answers | 18,144 answers compared with SQLite's, after 527 agings. Pages of 512 bytes to 64 KiB, overflow pages, `WITHOUT ROWID`, `VACUUM`, restores, copies, and branches whose parents were deleted or erased | all right |
| a harmed tier | over half of those, while its files were garbled, shuffled, cut, or put back from a copy, together or singly: 27 faults | all right, and no request failed |
| the same, later | 3,786 more, with 8 faults, once the compute had its disk cache and the fold had changed | all right |
| a busy writer | a checkpoint about every 32 commits, with caches of 16 MB, and aged branches of the awake database: 1,132 answers. The stacks' depth was not observed | all right. `integrity_check` outlasted the client with such caches, as it does on 937884c9 |
| leaks | a mark in every index key, sought in all files of three page servers after an eviction, a deletion and an erasure. Also with a home killed, paused or put back from a copy, for aged branches, during the copy, and after restarts | none was left, and none came back |
| lost objects | each of a database's 10 objects removed in turn | each commit was refused, or outlived an eviction |
| a loss after the read | a pack removed between a row's read and its update | [the commit went with the tier](../bugs/storage/bug-single-leaves-are-not-saved.md), now fixed |
| a garbled block | a bit flipped beside the leaf that a commit changes | [the commit is accepted](../bugs/storage/bug-outline-hides-a-garbled-block.md), now fixed |
| rest | 93 databases on two tiers of 16 MB, so that footholds shrank to 11%; then scans, restarts, and a wiped disk while the store failed | no request at rest, and no copy after a restart. The outage drew about 8 reads a second from the whole cluster, and the disk was full again within 16 s of its end |
| an upgrade | from 937884c9 a node at a time, back, forward again, and finalized, with writes and comparisons between the steps | all right. Its databases got footholds, but for one that was evicted and one that was deleted |

A server fills footholds that nobody waits for one at a time, and syncs after each. It refilled 62 small ones in about 15 s from a store of 2 ms. At the store's usual latency, a lost disk with tens of thousands will take hours, however small they are. That was not measured.
